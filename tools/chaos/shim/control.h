// A library that is preloaded into each member, to harm its disk, its clock and its links.
// All members map one control file, whose first two tables src/harm/control.rs writes.
#pragma once

#include <dlfcn.h>
#include <stdint.h>

enum { MEMBERS = 64, PORTS = 65536, MAX_FDS = 8192 };

struct machine { int32_t clock_s, disk_full, sync_fails, disk_delay_ms, uplink_bytes_s; };
struct link { int32_t cut, delay_ms, loss_percent; };

struct control {
    struct machine machines[MEMBERS];
    struct link links[MEMBERS][MEMBERS]; // [sender][receiver]
    uint8_t port_owners[PORTS];          // the member's number plus one
};

extern volatile struct control *control;
extern int me;

// Prepares a socket that is not yet connected, if this member has a narrow uplink.
void use_small_packets(int fd);

// The function that this one stands in front of.
#define NEXT(name) ({ \
    static __typeof__(name) *next; \
    if (!next) next = dlsym(RTLD_NEXT, #name); \
    next; \
})
