// heartbeat LIBRARY COMMAND...: runs a command on a clock of its own. LIBRARY is preloaded into it.
#include "clock.h"

#include <err.h>
#include <fcntl.h>
#include <limits.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static char *folder, *clock_path, *library_path;

static int64_t now_ns(clockid_t id) {
    struct timespec now;
    clock_gettime(id, &now);
    return ns_of(now);
}

// The files are readable to all, and outside the repository, because PostgreSQL runs as another user.
static int create(char **path, const char *name) {
    if (asprintf(path, "%s/%s", folder, name) < 0) err(1, "no memory");
    int file = open(*path, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (file < 0 || fchmod(file, 0644)) err(1, "cannot create %s", *path);
    return file;
}

static struct clock *lay_out(const char *library) {
    if (asprintf(&folder, "%s/clock-XXXXXX", getenv("TMPDIR") ?: "/tmp") < 0) err(1, "no memory");
    if (!mkdtemp(folder) || chmod(folder, 0755)) err(1, "cannot create %s", folder);
    if (sendfile(create(&library_path, "shim.so"), open(library, O_RDONLY | O_CLOEXEC), NULL, INT_MAX) <= 0)
        err(1, "cannot copy %s", library);
    int file = create(&clock_path, "beats");
    if (ftruncate(file, sizeof(struct clock))) err(1, "cannot extend %s", clock_path);
    struct clock *clock = mmap(NULL, sizeof *clock, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (clock == MAP_FAILED) err(1, "cannot map %s", clock_path);

    // Of several readings, the one that was least interrupted is the largest.
    clock->wall_ahead_ns = INT64_MIN;
    for (int reading = 0; reading < 8; reading++) {
        int64_t wall_ns = now_ns(CLOCK_REALTIME);
        int64_t ahead_ns = wall_ns - now_ns(CLOCK_MONOTONIC);
        if (ahead_ns > clock->wall_ahead_ns) clock->wall_ahead_ns = ahead_ns;
    }
    clock->beats[0].real_ns = clock->beats[0].shown_ns = now_ns(CLOCK_MONOTONIC);
    return clock;
}

// Each beat is on the next of the test's cores, so that a stall of any one of them holds the clock.
static void beat_while_alive(struct clock *clock, pid_t test) {
    cpu_set_t cores, one;
    sched_getaffinity(0, sizeof cores, &cores);
    for (int last = 0, core = 0; getppid() == test && last + 1 < MAX_BEATS; last++) {
        do core = (core + 1) % CPU_SETSIZE; while (!CPU_ISSET(core, &cores));
        CPU_ZERO(&one);
        CPU_SET(core, &one);
        sched_setaffinity(0, sizeof one, &one);
        int64_t real_ns = now_ns(CLOCK_MONOTONIC);
        clock->beats[last + 1] = (struct beat){real_ns, shown_after(clock->beats[last], real_ns)};
        clock->last = last + 1;
        nanosleep(&(struct timespec){.tv_nsec = BEAT_NS}, NULL);
    }
}

int main(int count, char **words) {
    if (count < 3) errx(2, "usage: heartbeat LIBRARY COMMAND...");
    struct clock *clock = lay_out(words[1]);
    pid_t test = getpid(), heart = fork();
    if (heart < 0) err(1, "cannot start the heartbeat");
    if (heart == 0) {
        // It outlives the test by a beat, to clean up, and must not hold the test's output or seat.
        sigset_t all;
        sigfillset(&all);
        sigprocmask(SIG_BLOCK, &all, NULL);
        closefrom(0);
        beat_while_alive(clock, test);
        clock->has_ended = 1;
        return unlink(clock_path) || unlink(library_path) || rmdir(folder);
    }
    setenv(CLOCK_VARIABLE, clock_path, 1);
    setenv("LD_PRELOAD", library_path, 1);
    execvp(words[2], words + 2);
    err(127, "cannot run %s", words[2]);
}
