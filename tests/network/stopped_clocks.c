/* Preloaded into a process, this stops its clocks for as long as the file STOP_CLOCKS exists. */

#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CLOCKS 16
#define NS_PER_S 1000000000LL

static _Atomic long long latest_ns[CLOCKS];

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failure = syscall(SYS_clock_gettime, clock, time);
    if (failure || clock < 0 || clock >= CLOCKS) {
        return failure;
    }
    long long stopped_ns = latest_ns[clock];
    if (stopped_ns && access(getenv("STOP_CLOCKS"), F_OK) == 0) {
        time->tv_sec = stopped_ns / NS_PER_S;
        time->tv_nsec = stopped_ns % NS_PER_S;
    } else {
        latest_ns[clock] = time->tv_sec * NS_PER_S + time->tv_nsec;
    }
    return 0;
}
