// Shows a process the test's clock. The clocks of processor time stay as they are.
#include "shim.h"

#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

const struct clock *test_clock;

__attribute__((constructor)) static void map_clock(void) {
    int file = open(getenv(CLOCK_VARIABLE) ?: "", O_RDONLY | O_CLOEXEC);
    if (file < 0) return;
    test_clock = mmap(NULL, sizeof *test_clock, PROT_READ, MAP_SHARED, file, 0);
    if (test_clock == MAP_FAILED) abort();
    close(file);
}

struct beat present(void) {
    for (;;) {
        int64_t last = test_clock ? test_clock->last : 0;
        struct timespec real;
        NEXT(clock_gettime)(CLOCK_MONOTONIC, &real);
        int64_t real_ns = ns_of(real);
        if (!test_clock) return (struct beat){real_ns, real_ns};
        struct beat beat = test_clock->beats[last];
        int64_t shown_ns = test_clock->has_ended ? beat.shown_ns + real_ns - beat.real_ns : shown_after(beat, real_ns);
        if (last == test_clock->last) return (struct beat){real_ns, shown_ns};
    }
}

int read_clock(clockid_t id, struct timespec *time) {
    int is_wall = id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE;
    int is_monotonic = id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE;
    if (!test_clock || !(is_wall || is_monotonic)) return NEXT(clock_gettime)(id, time);
    *time = timespec_of(present().shown_ns + (is_wall ? test_clock->wall_ahead_ns : 0));
    return 0;
}

int clock_gettime(clockid_t id, struct timespec *time) { return read_clock(id, time); }

int gettimeofday(struct timeval *time, void *zone) {
    struct timespec now;
    if (zone) *(struct timezone *)zone = (struct timezone){0};
    read_clock(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(time, &now);
    return 0;
}

time_t time(time_t *copy) {
    struct timespec now;
    read_clock(CLOCK_REALTIME, &now);
    if (copy) *copy = now.tv_sec;
    return now.tv_sec;
}
