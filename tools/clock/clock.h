// A test's clock, which all but stops while the test's cores do not run it. See journal/the-test-clock.md.
//
// heartbeat.c appends a beat to a file every few milliseconds, and every process of the test maps
// that file. After a beat the clock keeps the real pace for LEASE_NS, and then crawls until the next.
// So a process that wakes from a stall before the heartbeat does sees no jump either.
#pragma once

#include <stdatomic.h>
#include <stdint.h>
#include <time.h>

#define NS_PER_S 1000000000LL
#define BEAT_NS 5000000LL
#define LEASE_NS (3 * BEAT_NS)
// A clock that stood still would give two events one time, and work no duration.
#define CRAWL 1024
// Enough for well over an hour. The file is sparse.
#define MAX_BEATS (1 << 20)
#define CLOCK_VARIABLE "TEST_CLOCK"

// One moment on the monotonic clock, as it really was and as the test is shown it.
struct beat { int64_t real_ns, shown_ns; };

struct clock {
    int64_t wall_ahead_ns;  // of the monotonic clock
    _Atomic int64_t last;   // the index of the latest beat
    struct beat beats[MAX_BEATS];
    // There will be no more beats. What the test has left running keeps the real pace, so that it can end.
    _Atomic int has_ended;
};

static inline int64_t ns_of(struct timespec time) { return time.tv_sec * NS_PER_S + time.tv_nsec; }

static inline int64_t shown_after(struct beat beat, int64_t real_ns) {
    int64_t since_ns = real_ns - beat.real_ns;
    return beat.shown_ns + (since_ns <= LEASE_NS ? since_ns : LEASE_NS + (since_ns - LEASE_NS) / CRAWL);
}

// The inverse of shown_after.
static inline int64_t real_after(struct beat beat, int64_t shown_ns) {
    int64_t since_ns = shown_ns - beat.shown_ns;
    return beat.real_ns + (since_ns <= LEASE_NS ? since_ns : LEASE_NS + (since_ns - LEASE_NS) * CRAWL);
}
