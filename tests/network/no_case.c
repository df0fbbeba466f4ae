// Preloaded into a command, this makes every folder named `no-case` ignore the case of the names in it.
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <limits.h>
#include <string.h>

static const char *fold(const char *path, char *room) {
    const char *within = path ? strstr(path, "no-case/") : 0;
    if (!within || strlen(path) >= PATH_MAX) return path;
    for (char *at = strcpy(room, path) + (within - path); *at; at++) *at = tolower(*at);
    return room;
}

#define FOLD(path) fold(path, (char[PATH_MAX]){0})
#define NEXT(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

int open64(const char *path, int flags, unsigned mode) { return NEXT(open64)(FOLD(path), flags, mode); }
int mkdir(const char *path, unsigned mode) { return NEXT(mkdir)(FOLD(path), mode); }
int unlink(const char *path) { return NEXT(unlink)(FOLD(path)); }
int rename(const char *from, const char *to) { return NEXT(rename)(FOLD(from), FOLD(to)); }
int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    return NEXT(statx)(folder, FOLD(path), flags, mask, found);
}
