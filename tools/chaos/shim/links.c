// Links that are cut, slow or lossy, as they look through TCP: bytes come late, or the connection
// breaks. The receiver is told that nothing has come yet, and is woken when something is due. So no
// proxy stands in the way, whose own stalls would be blamed on the members.
#include "control.h"

#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { MAX_FDS = 8192, WAKE_PAUSE_US = 10000, RETRANSMIT_MS = 200, GIVE_UP_MS = 3200 };
enum { PACKET_BYTES = 1500 };

static struct connection {
    bool is_open;
    int peer;     // the member's number plus one, or 0 for anyone else
    int own_port; // if we dialled
    int poller;
    struct epoll_event interest;
    bool held; // whether the reader waits for us to wake it
    int due_bytes;
    int64_t due_ms;
    bool queued; // whether the writer waits for us to wake it
    int send_bytes; // what it has queued on a narrow uplink, and may send at `send_us`
    int64_t send_us;
} connections[MAX_FDS];
static int fds_seen;
static int queued_writers;
static int64_t uplink_free_us;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static int64_t now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int64_t now_ms(void) { return now_us() / 1000; }

static int port_of(const struct sockaddr *address) {
    return address->sa_family == AF_INET ? ntohs(((struct sockaddr_in *)address)->sin_port) : 0;
}

static bool is_open(int fd) { return fd >= 0 && fd < MAX_FDS && connections[fd].is_open; }

static bool is_tracked(int fd) { return is_open(fd) && connections[fd].peer; }

static struct link link_of(int fd) { return control->links[connections[fd].peer - 1][me]; }

static bool is_sound(struct link link) { return !link.cut && !link.delay_ms && !link.loss_percent; }

static void track(int fd, int peer, int own_port) {
    if (fd < 0 || fd >= MAX_FDS) return;
    pthread_mutex_lock(&lock);
    connections[fd] = (struct connection){.is_open = true, .peer = peer, .own_port = own_port};
    if (fd >= fds_seen) fds_seen = fd + 1;
    pthread_mutex_unlock(&lock);
}

int bind(int fd, __CONST_SOCKADDR_ARG address, socklen_t size) {
    int port = port_of(address.__sockaddr__);
    if (port) control->port_owners[port] = me + 1;
    return NEXT(bind)(fd, address, size);
}

// It takes a port first, by which the other end will know who is calling.
int connect(int fd, __CONST_SOCKADDR_ARG address, socklen_t size) {
    int peer = control->port_owners[port_of(address.__sockaddr__)];
    struct sockaddr_in own = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t own_size = sizeof own;
    if (peer && !NEXT(bind)(fd, &own, own_size) && !getsockname(fd, &own, &own_size)) {
        control->port_owners[ntohs(own.sin_port)] = me + 1;
        track(fd, peer, ntohs(own.sin_port));
    }
    return NEXT(connect)(fd, address, size);
}

int accept4(int listener, __SOCKADDR_ARG address, socklen_t *size, int flags) {
    int fd = NEXT(accept4)(listener, address, size, flags);
    if (fd >= 0 && address.__sockaddr__) {
        int port = port_of(address.__sockaddr__);
        track(fd, control->port_owners[port], 0);
        control->port_owners[port] = 0;
    }
    return fd;
}

// A server moves its connections for proofs to another thread by copying their descriptors.
int fcntl(int fd, int request, ...) {
    va_list rest;
    va_start(rest, request);
    int result = NEXT(fcntl)(fd, request, va_arg(rest, long));
    va_end(rest);
    if (request == F_DUPFD_CLOEXEC && is_open(fd)) track(result, connections[fd].peer, 0);
    return result;
}

int close(int fd) {
    if (is_open(fd)) {
        control->port_owners[connections[fd].own_port] = 0;
        pthread_mutex_lock(&lock);
        connections[fd] = (struct connection){0};
        pthread_mutex_unlock(&lock);
    }
    return NEXT(close)(fd);
}

int epoll_ctl(int poller, int operation, int fd, struct epoll_event *interest) {
    if (is_open(fd)) {
        pthread_mutex_lock(&lock);
        connections[fd].poller = operation == EPOLL_CTL_DEL ? 0 : poller;
        if (operation != EPOLL_CTL_DEL) connections[fd].interest = *interest;
        pthread_mutex_unlock(&lock);
    }
    return NEXT(epoll_ctl)(poller, operation, fd, interest);
}

// Sets a time for the bytes that have come. Each loss doubles the wait, until TCP gives up.
static void schedule(int fd, struct link link) {
    struct connection *c = &connections[fd];
    if (c->due_bytes || ioctl(fd, FIONREAD, &c->due_bytes) || !c->due_bytes) return;
    c->due_ms = now_ms() + link.delay_ms;
    for (int wait_ms = RETRANSMIT_MS; random() % 100 < link.loss_percent; wait_ms *= 2) {
        c->due_ms += wait_ms;
        if (wait_ms == GIVE_UP_MS) {
            shutdown(fd, SHUT_RDWR);
            break;
        }
    }
}

static ssize_t receive_late(int fd, struct link link, void *bytes, size_t size, int flags) {
    struct connection *c = &connections[fd];
    if (!link.cut) {
        ssize_t waiting = NEXT(recv)(fd, bytes, 1, flags | MSG_PEEK);
        if (waiting <= 0) return waiting;
        schedule(fd, link);
    }
    c->held = true;
    if (link.cut || now_ms() < c->due_ms) {
        errno = EAGAIN;
        return -1;
    }
    ssize_t got = NEXT(recv)(fd, bytes, size < c->due_bytes ? size : c->due_bytes, flags);
    if (got > 0) c->due_bytes -= got;
    return got;
}

ssize_t recv(int fd, void *bytes, size_t size, int flags) {
    if (!is_tracked(fd)) return NEXT(recv)(fd, bytes, size, flags);
    struct link link = link_of(fd);
    if (is_sound(link)) {
        connections[fd].due_bytes = 0;
        return NEXT(recv)(fd, bytes, size, flags);
    }
    pthread_mutex_lock(&lock);
    ssize_t got = receive_late(fd, link, bytes, size, flags);
    pthread_mutex_unlock(&lock);
    return got;
}

// How much of a write may go now. On a narrow uplink each connection has one turn in the queue at a
// time, so they share it equally, as TCP's flows do. With few in the queue a turn is many packets.
static ssize_t allowance(int fd, size_t size) {
    int64_t bytes_s = control->machines[me].uplink_bytes_s;
    if (!bytes_s || !size || !is_open(fd)) return size;
    struct connection *c = &connections[fd];
    pthread_mutex_lock(&lock);
    int64_t now = now_us();
    if (!c->send_bytes) {
        size_t turn = PACKET_BYTES + bytes_s * WAKE_PAUSE_US / 1000000 / (queued_writers + 1);
        c->send_bytes = size < turn ? size : turn;
        c->send_us = uplink_free_us > now ? uplink_free_us : now;
        uplink_free_us = c->send_us + c->send_bytes * INT64_C(1000000) / bytes_s;
    }
    c->queued = now < c->send_us;
    ssize_t allowed = c->queued ? -1 : size < c->send_bytes ? (ssize_t)size : c->send_bytes;
    if (!c->queued) c->send_bytes -= allowed;
    pthread_mutex_unlock(&lock);
    if (allowed < 0) errno = EAGAIN;
    return allowed;
}

// A short write tells the runtime that the socket is full, so the writer must be woken after one too.
static ssize_t sent(int fd, ssize_t allowed, size_t size, ssize_t result) {
    if (allowed < size) connections[fd].queued = true;
    return result;
}

ssize_t send(int fd, const void *bytes, size_t size, int flags) {
    ssize_t allowed = allowance(fd, size);
    return allowed < 0 ? -1 : sent(fd, allowed, size, NEXT(send)(fd, bytes, allowed, flags));
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    if (!control->machines[me].uplink_bytes_s || !is_open(fd)) return NEXT(writev)(fd, parts, count);
    size_t size = 0;
    for (int part = 0; part < count; part++) size += parts[part].iov_len;
    ssize_t allowed = allowance(fd, size);
    if (allowed <= 0) return allowed;
    struct iovec first[count];
    int taken = 0;
    for (size_t left = allowed; left; left -= first[taken++].iov_len) {
        first[taken] = parts[taken];
        if (first[taken].iov_len > left) first[taken].iov_len = left;
    }
    return sent(fd, allowed, size, NEXT(writev)(fd, first, taken));
}

static bool reader_is_due(int fd) {
    if (!connections[fd].held) return false;
    struct link link = link_of(fd);
    return !link.cut && (is_sound(link) || now_ms() >= connections[fd].due_ms);
}

// Registering an interest again makes the poller report whatever is waiting.
static void *wake_waiters(void *unused) {
    for (;;) {
        usleep(WAKE_PAUSE_US);
        pthread_mutex_lock(&lock);
        int64_t now = now_us();
        queued_writers = 0;
        for (int fd = 0; fd < fds_seen; fd++) {
            struct connection *c = &connections[fd];
            if (!c->poller) continue;
            queued_writers += c->queued;
            bool reads = reader_is_due(fd), writes = c->queued && now >= c->send_us;
            if (reads) c->held = false;
            if (writes) c->queued = false;
            if (reads || writes) NEXT(epoll_ctl)(c->poller, EPOLL_CTL_MOD, fd, &c->interest);
        }
        pthread_mutex_unlock(&lock);
    }
    return unused;
}

__attribute__((constructor)) static void start_waking(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, wake_waiters, NULL)) abort();
}
