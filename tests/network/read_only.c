/* Preloaded into a process, this makes the folder READ_ONLY_FOLDER read-only for as long as the file
 * READ_ONLY_FLAG exists. Syncs fail too, as they do on a file system that has met an error. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_refused(const char *path) {
    const char *folder = getenv("READ_ONLY_FOLDER");
    if (strncmp(path, folder, strlen(folder)) != 0 || access(getenv("READ_ONLY_FLAG"), F_OK) != 0) {
        return 0;
    }
    errno = EROFS;
    return 1;
}

static int is_sync_refused(int descriptor) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && is_refused(path);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    if ((flags & O_ACCMODE) != O_RDONLY && is_refused(path)) {
        return -1;
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int mkdir(const char *path, mode_t mode) {
    if (access(path, F_OK) != 0 && is_refused(path)) {
        return -1;
    }
    return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

int unlink(const char *path) {
    return is_refused(path) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}

int rename(const char *from, const char *to) {
    return is_refused(from) ? -1 : renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int fsync(int descriptor) {
    return is_sync_refused(descriptor) ? -1 : syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return is_sync_refused(descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}
