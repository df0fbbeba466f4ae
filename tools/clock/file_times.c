// Puts files' modification times on the test's clock, since programs compare them with the present.
// The kernel stamps files with the real time, and the beats say what the test was shown at that time.
// A time before the test, or in the future, is one that somebody chose, and is left as it is.
#include "shim.h"

#include <fcntl.h>
#include <sys/stat.h>

enum side { REAL, SHOWN };

static int64_t on(enum side side, struct beat beat) { return side == REAL ? beat.real_ns : beat.shown_ns; }

// Converts a time of the wall clock from one side to the other.
static struct timespec convert(enum side from, struct timespec time) {
    if (!test_clock || time.tv_nsec >= NS_PER_S || time.tv_sec < 0 || time.tv_sec > UINT32_MAX) return time;
    int64_t ns = ns_of(time) - test_clock->wall_ahead_ns;
    const struct beat *beats = test_clock->beats;
    if (ns < on(from, beats[0]) || ns > on(from, present())) return time;
    int64_t low = 0, high = test_clock->last;
    while (low < high) {
        int64_t middle = (low + high + 1) / 2;
        if (on(from, beats[middle]) <= ns) low = middle;
        else high = middle - 1;
    }
    ns = from == REAL ? shown_after(beats[low], ns) : real_after(beats[low], ns);
    return timespec_of(ns + test_clock->wall_ahead_ns);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *status) {
    int failed = NEXT(statx)(folder, path, flags, mask, status);
    if (failed) return failed;
    struct statx_timestamp *modified = &status->stx_mtime;
    struct timespec shown = convert(REAL, (struct timespec){modified->tv_sec, modified->tv_nsec});
    modified->tv_sec = shown.tv_sec;
    modified->tv_nsec = shown.tv_nsec;
    return 0;
}

static int status_at(int folder, const char *path, void *buffer, int flags) {
    struct stat *status = buffer;
    int failed = NEXT(fstatat)(folder, path, status, flags);
    if (!failed) status->st_mtim = convert(REAL, status->st_mtim);
    return failed;
}

// Each call has a twin that ends in 64, and programs that were built for an older C library, as
// conda-forge's are, use the names with an x.
#define STATS(bits) \
    int stat##bits(const char *path, struct stat##bits *to) { return status_at(AT_FDCWD, path, to, 0); } \
    int lstat##bits(const char *path, struct stat##bits *to) { \
        return status_at(AT_FDCWD, path, to, AT_SYMLINK_NOFOLLOW); \
    } \
    int fstat##bits(int file, struct stat##bits *to) { return status_at(file, "", to, AT_EMPTY_PATH); } \
    int fstatat##bits(int folder, const char *path, struct stat##bits *to, int flags) { \
        return status_at(folder, path, to, flags); \
    } \
    int __xstat##bits(int, const char *path, void *to) { return stat##bits(path, to); } \
    int __lxstat##bits(int, const char *path, void *to) { return lstat##bits(path, to); } \
    int __fxstat##bits(int, int file, void *to) { return fstat##bits(file, to); } \
    int __fxstatat##bits(int, int folder, const char *path, void *to, int flags) { \
        return status_at(folder, path, to, flags); \
    }
STATS()
STATS(64)

#define REAL_TIMES(times) (times ? (struct timespec[]){times[0], convert(SHOWN, times[1])} : NULL)

int utimensat(int folder, const char *path, const struct timespec times[2], int flags) {
    return NEXT(utimensat)(folder, path, REAL_TIMES(times), flags);
}

int futimens(int file, const struct timespec times[2]) { return NEXT(futimens)(file, REAL_TIMES(times)); }
