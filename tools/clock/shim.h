// What the parts of the preloaded library share.
#pragma once

#include <dlfcn.h>

#include "clock.h"

#pragma GCC visibility push(hidden)
// NULL in a process whose test has ended, which then has the real time.
extern const struct clock *test_clock;

// The present moment.
struct beat present(void);
// clock_gettime, past any library that was preloaded in front of this one.
int read_clock(clockid_t id, struct timespec *time);
#pragma GCC visibility pop

static inline struct timespec timespec_of(int64_t ns) {
    return (struct timespec){ns / NS_PER_S, ns % NS_PER_S};
}

// The function that this one stands in front of.
#define NEXT(name) ({ \
    static __typeof__(name) *next; \
    if (!next) next = dlsym(RTLD_NEXT, #name); \
    next; \
})
