// A network device that gives each packet back late, since not every kernel has netem.
//
// Usage: PROGRAM DEVICE DELAY_MS JITTER_MS STRAY_PERCENT. Each packet waits for the delay and for up
// to the jitter, and none overtakes another. But that share of them stray: each takes up to twice as
// long, whatever the others do, and half of those also arrive in their turn.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 1 << 16, PACKET_BYTES_MAX = 1 << 16 };

typedef struct Packet {
    struct Packet *next;
    size_t bytes;
    char data[];
} Packet;

// The packets that are due in each millisecond, on a wheel.
static struct {
    Packet *first, *last;
} slots[SLOTS];

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void hold(const char *data, size_t bytes, long due_ms) {
    Packet *packet = malloc(sizeof(Packet) + bytes);
    *packet = (Packet){.bytes = bytes};
    memcpy(packet->data, data, bytes);
    int slot = due_ms % SLOTS;
    *(slots[slot].first ? &slots[slot].last->next : &slots[slot].first) = packet;
    slots[slot].last = packet;
}

static void release(int device, long due_ms) {
    for (Packet **first = &slots[due_ms % SLOTS].first, *packet; (packet = *first); free(packet)) {
        write(device, packet->data, packet->bytes);
        *first = packet->next;
    }
}

int main(int count, char **words) {
    int delay_ms = atoi(words[2]), jitter_ms = atoi(words[3]), stray_percent = atoi(words[4]);
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, words[1], IFNAMSIZ - 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(device, TUNSETIFF, &request)) return 1;

    // On a busy machine it would add delays of its own.
    nice(-15);

    static char data[PACKET_BYTES_MAX];
    for (long released_ms = now_ms(), turn_ms = 0;;) {
        poll(&(struct pollfd){.fd = device, .events = POLLIN}, 1, 1);
        while (released_ms < now_ms()) release(device, released_ms++);
        ssize_t bytes = read(device, data, sizeof data);
        if (bytes <= 0) continue;

        long due_ms = released_ms + delay_ms + rand() % (jitter_ms + 1);
        if (due_ms > turn_ms) turn_ms = due_ms;
        bool strays = rand() % 100 < stray_percent;
        if (strays) hold(data, bytes, released_ms + rand() % (2 * (delay_ms + jitter_ms) + 1));
        if (!strays || rand() % 2) hold(data, bytes, turn_ms);
    }
}
