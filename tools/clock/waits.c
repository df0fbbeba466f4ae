// Makes timed waits end by the test's clock. The kernel times them by the real one, so a wait that it
// has ended is repeated for as long as the test's clock was held up meanwhile.
#include "shim.h"

#include <errno.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdarg.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#define NS_PER_MS 1000000
// Later times would overflow, and no test lives to see them.
#define NEVER_S 4000000000LL

// The time until `deadline`, by the test's clock.
static int64_t left_ns(clockid_t id, const struct timespec *deadline) {
    struct timespec now;
    read_clock(id, &now);
    return ns_of(*deadline) - ns_of(now);
}

// When the kernel's clock will reach `deadline`, if the test's is not held up again.
static struct timespec real_deadline(clockid_t id, const struct timespec *deadline) {
    struct timespec now;
    int64_t wait_ns = left_ns(id, deadline);
    NEXT(clock_gettime)(id, &now);
    return timespec_of(ns_of(now) + (wait_ns > 0 ? wait_ns : 0));
}

static int is_timed(clockid_t id, const struct timespec *time) {
    int is_shown = id == CLOCK_MONOTONIC || id == CLOCK_REALTIME;
    return test_clock && is_shown && time && time->tv_sec >= 0 && time->tv_sec < NEVER_S;
}

// Repeats `wait`, which uses `real`, while it `has_timed_out` before the deadline.
#define WAIT_UNTIL(id, deadline, wait, has_timed_out) ({ \
    long result; \
    do { \
        struct timespec real = real_deadline(id, deadline); \
        result = wait; \
    } while ((has_timed_out) && left_ns(id, deadline) > 0); \
    result; \
})

// Repeats `wait`, which lasts `ms` and gives 0 if nothing happened.
#define WAIT_FOR(ms, wait) ({ \
    int result; \
    int64_t end_ns = ms > 0 ? present().shown_ns + (int64_t)ms * NS_PER_MS : 0; \
    do result = wait; \
    while (result == 0 && ms > 0 && (ms = (end_ns - present().shown_ns + NS_PER_MS - 1) / NS_PER_MS) > 0); \
    result; \
})

int poll(struct pollfd *files, nfds_t count, int ms) { return WAIT_FOR(ms, NEXT(poll)(files, count, ms)); }

int epoll_wait(int set, struct epoll_event *events, int count, int ms) {
    return WAIT_FOR(ms, NEXT(epoll_wait)(set, events, count, ms));
}

int clock_nanosleep(clockid_t id, int flags, const struct timespec *time, struct timespec *rest) {
    if (!is_timed(id, time)) return NEXT(clock_nanosleep)(id, flags, time, rest);
    int is_relative = !(flags & TIMER_ABSTIME);
    if (is_relative) id = CLOCK_MONOTONIC;
    struct timespec deadline = is_relative ? timespec_of(present().shown_ns + ns_of(*time)) : *time;
    int error = WAIT_UNTIL(id, &deadline, NEXT(clock_nanosleep)(id, TIMER_ABSTIME, &real, NULL), result == 0);
    if (error == EINTR && is_relative && rest) {
        int64_t rest_ns = left_ns(id, &deadline);
        *rest = timespec_of(rest_ns > 0 ? rest_ns : 0);
    }
    return error;
}

int nanosleep(const struct timespec *time, struct timespec *rest) {
    int error = clock_nanosleep(CLOCK_MONOTONIC, 0, time, rest);
    if (error) errno = error;
    return error ? -1 : 0;
}

int sem_clockwait(sem_t *semaphore, clockid_t id, const struct timespec *deadline) {
    if (!is_timed(id, deadline)) return NEXT(sem_clockwait)(semaphore, id, deadline);
    return WAIT_UNTIL(id, deadline, NEXT(sem_clockwait)(semaphore, id, &real), result && errno == ETIMEDOUT);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
    return sem_clockwait(semaphore, CLOCK_REALTIME, deadline);
}

// Waiting again could miss a signal, so an early end is reported as a spurious wake-up.
int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t id,
                           const struct timespec *deadline) {
    struct timespec real = is_timed(id, deadline) ? real_deadline(id, deadline) : *deadline;
    int error = NEXT(pthread_cond_clockwait)(condition, mutex, id, &real);
    return error == ETIMEDOUT && left_ns(id, deadline) > 0 ? 0 : error;
}

// A condition does not tell which clock it has, but only the wall clock counts decades.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    clockid_t id = deadline->tv_sec > 1000000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    return pthread_cond_clockwait(condition, mutex, id, deadline);
}

static long futex(long *word) {
    const struct timespec *time = (const struct timespec *)word[3];
    int command = word[1] & FUTEX_CMD_MASK;
    clockid_t id = word[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    if ((command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) || !is_timed(id, time))
        return NEXT(syscall)(SYS_futex, word[0], word[1], word[2], word[3], word[4], word[5]);
    struct timespec deadline = *time;
    if (command == FUTEX_WAIT) {
        id = CLOCK_MONOTONIC;
        deadline = timespec_of(present().shown_ns + ns_of(*time));
        word[1] = FUTEX_WAIT_BITSET | (word[1] & FUTEX_PRIVATE_FLAG);
        word[5] = FUTEX_BITSET_MATCH_ANY;
    }
    return WAIT_UNTIL(id, &deadline, NEXT(syscall)(SYS_futex, word[0], word[1], word[2], &real, NULL, word[5]),
                      result && errno == ETIMEDOUT);
}

// Rust's locks wait through this, and other libraries that replace the clock read it through this.
long syscall(long number, ...) {
    long word[6];
    va_list words;
    va_start(words, number);
    for (int index = 0; index < 6; index++) word[index] = va_arg(words, long);
    va_end(words);
    if (number == SYS_futex) return futex(word);
    if (number == SYS_clock_gettime) return read_clock(word[0], (struct timespec *)word[1]);
    return NEXT(syscall)(number, word[0], word[1], word[2], word[3], word[4], word[5]);
}
