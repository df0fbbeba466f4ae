// Forwards IPv4 packets between one TUN device in each network namespace, through a delay queue.
//
// usage: delay COUNTERS FAR_MS NEAR_MS JITTER_MS LOSS_PERCENT NAMESPACE:REGION:INDEX:MBIT...
//
// A host's address is 10.201.REGION.INDEX, and each host has a thread. A packet waits for its
// sender's link, then for the delay, and then for its receiver's link. Jitter and loss apply only
// between regions.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

typedef uint64_t u64;

enum {
    VNET_BYTES = sizeof(struct virtio_net_hdr),
    BIG_BYTES = 65536 + 64,
    SMALL_BYTES = 2048,
    MAX_HELD_BYTES = 1 << 30,
    BURST_PACKETS = 32,
    LINK_QUEUE_NS = 50000000,
    SECOND_NS = 1000000000,
};

// One for each host, in the order of the arguments. Bytes include the headers of every segment.
typedef struct {
    _Atomic u64 sent, received, packets, drops, late_1ms, late_5ms;
} Counters;

typedef struct Packet {
    struct Packet *next_spare;
    struct Host *to;
    int capacity, len, wire_bytes;
    bool has_arrived;
    _Alignas(8) unsigned char data[];
} Packet;

typedef struct {
    u64 due, serial;
    Packet *packet;
} Entry;

typedef struct Host {
    int tun, number, region;
    double ns_per_byte;
    Counters *counters;
    _Atomic u64 uplink_free, downlink_free;
    u64 *last_due;  // For each receiver, so that jitter reorders nothing.
    unsigned short random[3];
    Entry *heap;
    size_t count, room;
    u64 serial, held_bytes;
    Packet *spare[2];
} Host;

static Host *by_address[256][256];
static double far_ns, near_ns, jitter_ns, loss;

static void die(const char *what) {
    perror(what);
    exit(1);
}

static u64 now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (u64)time.tv_sec * SECOND_NS + time.tv_nsec;
}

static bool before(Entry a, Entry b) { return a.due != b.due ? a.due < b.due : a.serial < b.serial; }

static void push(Host *host, u64 due, Packet *packet) {
    if (host->count == host->room) {
        host->room = 2 * host->room + 1024;
        if (!(host->heap = realloc(host->heap, host->room * sizeof(Entry)))) die("realloc");
    }
    Entry entry = {due, host->serial++, packet}, *heap = host->heap;
    size_t i = host->count++;
    for (; i && before(entry, heap[(i - 1) / 2]); i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2];
    heap[i] = entry;
}

static Entry pop(Host *host) {
    Entry *heap = host->heap, top = heap[0], last = heap[--host->count];
    size_t i = 0;
    for (size_t child; (child = 2 * i + 1) < host->count; i = child) {
        if (child + 1 < host->count && before(heap[child + 1], heap[child])) child++;
        if (!before(heap[child], last)) break;
        heap[i] = heap[child];
    }
    heap[i] = last;
    return top;
}

static Packet *allocate(Host *host, int capacity) {
    Packet **spare = &host->spare[capacity == BIG_BYTES], *packet = *spare;
    if (packet) *spare = packet->next_spare;
    else if (!(packet = malloc(sizeof *packet + capacity))) die("malloc");
    packet->capacity = capacity;
    packet->has_arrived = false;
    host->held_bytes += capacity;
    return packet;
}

static void release(Host *host, Packet *packet) {
    Packet **spare = &host->spare[packet->capacity == BIG_BYTES];
    packet->next_spare = *spare;
    *spare = packet;
    host->held_bytes -= packet->capacity;
}

static void drop(Host *host, Packet *packet) {
    host->counters->drops++;
    release(host, packet);
}

// When the packet will have crossed this link, or 0 if the link's queue is full.
static u64 cross(_Atomic u64 *free_at, double ns_per_byte, u64 at, int bytes) {
    if (!ns_per_byte) return at;
    u64 was = *free_at, end;
    do {
        if (was > at + LINK_QUEUE_NS) return 0;
        end = (was > at ? was : at) + (u64)(bytes * ns_per_byte);
    } while (!atomic_compare_exchange_weak(free_at, &was, end));
    return end;
}

static int wire_bytes(Packet *packet) {
    struct virtio_net_hdr *vnet = (void *)packet->data;
    unsigned char *ip = packet->data + VNET_BYTES;
    int len = packet->len - VNET_BYTES, ip_header = (ip[0] & 15) * 4;
    if (vnet->gso_type == VIRTIO_NET_HDR_GSO_NONE || !vnet->gso_size) return len;
    int headers = ip_header + (ip[ip_header + 12] >> 4) * 4;
    return len + (len - headers - 1) / vnet->gso_size * headers;
}

static Packet *read_packet(Host *host) {
    Packet *big = allocate(host, BIG_BYTES), *small = NULL;
    big->len = read(host->tun, big->data, BIG_BYTES);
    if (big->len > SMALL_BYTES) return big;
    if (big->len > 0) {
        small = allocate(host, SMALL_BYTES);
        small->len = big->len;
        memcpy(small->data, big->data, big->len);
    }
    release(host, big);
    return small;
}

static void send_off(Host *host, Packet *packet) {
    unsigned char *ip = packet->data + VNET_BYTES;
    bool is_ours = packet->len >= VNET_BYTES + 20 && ip[0] >> 4 == 4 && ip[16] == 10 && ip[17] == 201;
    Host *to = packet->to = is_ours ? by_address[ip[18]][ip[19]] : NULL;
    if (!to) return release(host, packet);

    bool is_far = to->region != host->region;
    packet->wire_bytes = wire_bytes(packet);
    u64 left = cross(&host->uplink_free, host->ns_per_byte, now(), packet->wire_bytes);
    if (!left || host->held_bytes > MAX_HELD_BYTES) return drop(host, packet);
    host->counters->sent += packet->wire_bytes;
    host->counters->packets++;
    if (is_far && erand48(host->random) < loss) return drop(host, packet);

    u64 due = left + (u64)(is_far ? far_ns + jitter_ns * erand48(host->random) : near_ns);
    u64 *last_due = &host->last_due[to->number];
    if (due > *last_due) *last_due = due;
    push(host, *last_due, packet);
}

static void deliver(Host *host, Entry entry, u64 time) {
    Packet *packet = entry.packet;
    Host *to = packet->to;
    if (!packet->has_arrived && to->ns_per_byte) {
        packet->has_arrived = true;
        u64 due = cross(&to->downlink_free, to->ns_per_byte, entry.due, packet->wire_bytes);
        return due ? push(host, due, packet) : drop(host, packet);
    }
    host->counters->late_1ms += time - entry.due > 1000000;
    host->counters->late_5ms += time - entry.due > 5000000;
    if (write(to->tun, packet->data, packet->len) < 0) return drop(host, packet);
    to->counters->received += packet->wire_bytes;
    release(host, packet);
}

static void *forward(void *argument) {
    Host *host = argument;
    for (;;) {
        int taken = 0, delivered = 0;
        for (Packet *packet; taken < BURST_PACKETS && (packet = read_packet(host)); taken++) send_off(host, packet);
        u64 time = now();
        for (; delivered < 2 * BURST_PACKETS && host->count && host->heap[0].due <= time; delivered++)
            deliver(host, pop(host), time);
        if (taken || delivered) continue;
        u64 wait = host->count ? host->heap[0].due - time : SECOND_NS;
        struct timespec timeout = {wait / SECOND_NS, wait % SECOND_NS};
        ppoll(&(struct pollfd){host->tun, POLLIN, 0}, 1, &timeout, NULL);
    }
    return NULL;
}

// They are in memory, behind a link, since a store to a mapped file could wait for the disk.
static Counters *share_counters(const char *path, int hosts) {
    int file = memfd_create("counters", 0);
    char target[64];
    snprintf(target, sizeof target, "/proc/%d/fd/%d", getpid(), file);
    if (file < 0 || ftruncate(file, hosts * sizeof(Counters)) || symlink(target, path)) die(path);
    Counters *counters = mmap(NULL, hosts * sizeof(Counters), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (counters == MAP_FAILED) die("mmap");
    return counters;
}

static void attach(Host *host, const char *description) {
    char name[100], path[128];
    unsigned char region, index;
    double mbit;
    if (sscanf(description, "%99[^:]:%hhu:%hhu:%lf", name, &region, &index, &mbit) != 4) die(description);
    snprintf(path, sizeof path, "/run/netns/%s", name);
    int namespace = open(path, O_RDONLY);
    if (namespace < 0 || setns(namespace, CLONE_NEWNET) || close(namespace)) die(path);

    struct ifreq request = {.ifr_name = "wan", .ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
    host->tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (host->tun < 0 || ioctl(host->tun, TUNSETIFF, &request)) die("tun");
    // With segmentation offload, one loss would take up to 44 segments with it.
    if (ioctl(host->tun, TUNSETOFFLOAD, TUN_F_CSUM | (loss ? 0 : TUN_F_TSO4 | TUN_F_TSO_ECN))) die("offload");
    host->region = region;
    host->ns_per_byte = mbit ? 8e3 / mbit : 0;
    by_address[region][index] = host;
}

int main(int argc, char **argv) {
    int count = argc - 6;
    if (count < 1) {
        fputs("usage: see the top of delay.c\n", stderr);
        return 2;
    }
    // Busy cores must not lengthen the wire. The counters of late packets show if they do.
    setpriority(PRIO_PROCESS, 0, -15);
    far_ns = atof(argv[2]) * 1e6;
    near_ns = atof(argv[3]) * 1e6;
    jitter_ns = atof(argv[4]) * 1e6;
    loss = atof(argv[5]) / 100;

    Counters *counters = share_counters(argv[1], count);
    Host *hosts = calloc(count, sizeof(Host));
    for (int i = 0; i < count; i++) {
        hosts[i].number = hosts[i].random[2] = i;
        hosts[i].random[1] = now();
        hosts[i].counters = &counters[i];
        hosts[i].last_due = calloc(count, sizeof(u64));
        attach(&hosts[i], argv[6 + i]);
    }
    for (int i = 0; i < count; i++)
        if (pthread_create(&(pthread_t){0}, NULL, forward, &hosts[i])) die("thread");
    puts("up");
    fflush(stdout);
    for (;;) pause();
}
