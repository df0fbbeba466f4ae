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
#include <time.h>
#include <unistd.h>

enum { WAKE_PAUSE_US = 10000, RETRANSMIT_MS = 200, GIVE_UP_MS = 3200 };

static struct connection {
    int peer;     // the member's number plus one, or 0 for anyone else
    int own_port; // if we dialled
    int poller;
    struct epoll_event interest;
    bool held; // whether the reader waits for us to wake it
    int due_bytes;
    int64_t due_ms;
} connections[MAX_FDS];
static int fds_seen;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static int64_t now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int port_of(const struct sockaddr *address) {
    return address->sa_family == AF_INET ? ntohs(((struct sockaddr_in *)address)->sin_port) : 0;
}

static bool is_tracked(int fd) { return fd >= 0 && fd < MAX_FDS && connections[fd].peer; }

static struct link link_of(int fd) { return control->links[connections[fd].peer - 1][me]; }

static bool is_sound(struct link link) { return !link.cut && !link.delay_ms && !link.loss_percent; }

static void track(int fd, int peer, int own_port) {
    if (fd < 0 || fd >= MAX_FDS) return;
    pthread_mutex_lock(&lock);
    connections[fd] = (struct connection){.peer = peer, .own_port = own_port};
    if (fd >= fds_seen) fds_seen = fd + 1;
    pthread_mutex_unlock(&lock);
}

int bind(int fd, __CONST_SOCKADDR_ARG address, socklen_t size) {
    int port = port_of(address.__sockaddr__);
    if (port) control->port_owners[port] = me + 1;
    if (port) use_small_packets(fd);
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
        use_small_packets(fd);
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
    if (request == F_DUPFD_CLOEXEC && is_tracked(fd)) track(result, connections[fd].peer, 0);
    return result;
}

int close(int fd) {
    if (is_tracked(fd)) {
        control->port_owners[connections[fd].own_port] = 0;
        track(fd, 0, 0);
    }
    return NEXT(close)(fd);
}

int epoll_ctl(int poller, int operation, int fd, struct epoll_event *interest) {
    if (is_tracked(fd)) {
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

// Registering an interest again makes the poller report whatever is waiting.
static void *wake_readers(void *unused) {
    for (;;) {
        usleep(WAKE_PAUSE_US);
        pthread_mutex_lock(&lock);
        for (int fd = 0; fd < fds_seen; fd++) {
            struct connection *c = &connections[fd];
            if (!c->held || !c->poller) continue;
            struct link link = link_of(fd);
            if (link.cut || (!is_sound(link) && now_ms() < c->due_ms)) continue;
            c->held = false;
            NEXT(epoll_ctl)(c->poller, EPOLL_CTL_MOD, fd, &c->interest);
        }
        pthread_mutex_unlock(&lock);
    }
    return unused;
}

__attribute__((constructor)) static void start_waking(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, wake_readers, NULL)) abort();
}
