/* Preloaded into a process, this harms the files under FAILING_FOLDER as the link FAILING_FAULT says:
 *
 *   sync                 every sync fails
 *   read                 every read fails
 *   hang                 every read waits
 *   stall                every write waits
 *   stuck NAME FROM TO   like the next, but each try waits
 *   bad NAME FROM TO     those bytes of the files with NAME in their paths cannot be read or written */

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum operation { READ, WRITE, SYNC };

static int fails(enum operation operation, int descriptor, long at, long size) {
    char fault[128] = {0}, link[32], path[PATH_MAX] = {0}, name[64];
    const char *folder = getenv("FAILING_FOLDER");
    long from, to;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(getenv("FAILING_FAULT"), fault, sizeof fault - 1) < 0
        || readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, strlen(folder)) != 0) {
        return 0;
    }
    while (strcmp(fault, operation == READ ? "hang" : "stall") == 0) {
        pause();
    }
    while (sscanf(fault, "stuck %63s %ld %ld", name, &from, &to) == 3
        && strstr(path, name) && at < to && from < at + size) {
        pause();
    }
    errno = EIO;
    if (sscanf(fault, "bad %63s %ld %ld", name, &from, &to) == 3) {
        return operation != SYNC && strstr(path, name) && at < to && from < at + size;
    }
    return operation != WRITE && strcmp(fault, operation == SYNC ? "sync" : "read") == 0;
}

ssize_t pread64(int descriptor, void *bytes, size_t size, off64_t at) {
    return fails(READ, descriptor, at, size) ? -1 : syscall(SYS_pread64, descriptor, bytes, size, at);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t size, off64_t at) {
    return fails(WRITE, descriptor, at, size) ? -1 : syscall(SYS_pwrite64, descriptor, bytes, size, at);
}

ssize_t write(int descriptor, const void *bytes, size_t size) {
    long at = lseek(descriptor, 0, SEEK_CUR);
    return at >= 0 && fails(WRITE, descriptor, at, size) ? -1 : syscall(SYS_write, descriptor, bytes, size);
}

int fsync(int descriptor) {
    return fails(SYNC, descriptor, 0, 0) ? -1 : syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return fails(SYNC, descriptor, 0, 0) ? -1 : syscall(SYS_fdatasync, descriptor);
}
