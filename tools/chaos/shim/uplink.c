// A narrow uplink, which the member's connections share equally, as TCP's flows do at a bottleneck.
// The kernel paces each socket at its share, so unsent bytes wait where they really would, and the
// member can see that they are unacknowledged. It holds for a member that was started on that uplink.
#include "control.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { PACKET_BYTES = 1460, SHARE_INTERVAL_US = 100000 };
static const double MAX_STEP = 1.5;

// Loopback's packets are 64 KiB, and the first of any reply leaves at once.
void use_small_packets(int fd) {
    int bytes = PACKET_BYTES;
    if (control->machines[me].uplink_bytes_s) setsockopt(fd, IPPROTO_TCP, TCP_MAXSEG, &bytes, sizeof bytes);
}

static double clamp(double value, double min, double max) { return value < min ? min : value > max ? max : value; }

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

// Seeks the rate at which the busy connections just fill the link. It moves by a bounded step, and
// nobody is ever held to less than an equal part.
static void share_uplink(double bytes_s, double elapsed_s) {
    static uint64_t acknowledged[MAX_FDS];
    static bool is_socket[MAX_FDS];
    static double fair_bytes_s;
    double sent_bytes = 1;
    int active = 0;
    for (int fd = 0; fd < MAX_FDS; fd++) {
        struct tcp_info info;
        socklen_t size = sizeof info;
        is_socket[fd] = !getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
        if (!is_socket[fd]) continue;
        uint64_t before = acknowledged[fd] <= info.tcpi_bytes_acked ? acknowledged[fd] : 0;
        acknowledged[fd] = info.tcpi_bytes_acked;
        sent_bytes += acknowledged[fd] - before;
        active += info.tcpi_notsent_bytes || acknowledged[fd] > before;
    }
    fair_bytes_s *= clamp(bytes_s * elapsed_s / sent_bytes, 1 / MAX_STEP, MAX_STEP);
    fair_bytes_s = clamp(fair_bytes_s, bytes_s / (active + 1), bytes_s);
    uint32_t share = bytes_s ? 1 + fair_bytes_s : UINT32_MAX;
    // A listener passes its rate on to the connections that it accepts.
    for (int fd = 0; fd < MAX_FDS; fd++) {
        if (is_socket[fd]) setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &share, sizeof share);
    }
}

static void *keep_sharing(void *unused) {
    for (double last_s = now_s(), last_bytes_s = 0;;) {
        usleep(SHARE_INTERVAL_US);
        double bytes_s = control->machines[me].uplink_bytes_s, began_s = now_s();
        if (bytes_s || last_bytes_s) share_uplink(bytes_s, began_s - last_s);
        last_s = began_s;
        last_bytes_s = bytes_s;
    }
    return unused;
}

__attribute__((constructor)) static void start_sharing(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, keep_sharing, NULL)) abort();
}
