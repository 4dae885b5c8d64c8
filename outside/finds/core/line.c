/* A line between two new tap devices: line A B. Each line of standard input sets, for both directions,
 *
 *   DELAY_MS JITTER_MS REORDERS LOSS_PER_THOUSAND MEGABITS QUEUE_MS
 *
 * A frame takes the delay and up to the jitter more. Only UDP is lost at random. It ends with its standard input. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <net/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define MOST (1 << 18)
static struct frame { double due; int to, size; char bytes[]; } *heap[MOST];
static int count;

static double now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}
static void push(struct frame *f) {
    int i = count++;
    for (; i && heap[(i - 1) / 2]->due > f->due; i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2];
    heap[i] = f;
}
static struct frame *pop(void) {
    struct frame *first = heap[0], *f = heap[--count];
    int i = 0;
    for (int c; (c = 2 * i + 1) < count; heap[i] = heap[c], i = c) {
        c += c + 1 < count && heap[c + 1]->due < heap[c]->due;
        if (heap[c]->due >= f->due) break;
    }
    heap[i] = f;
    return first;
}
int main(int unused, char **v) {
    struct pollfd p[3] = {{0, POLLIN}, {0, POLLIN}, {0, POLLIN}};
    double delay = 0, jitter = 0, reorders = 0, loss = 0, megabits = 0, queue = 0, free_at[2] = {0}, last[2] = {0};
    char bytes[2048];
    for (int i = 0; i < 2; i++) {
        struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
        strcpy(request.ifr_name, v[i + 1]);
        if (ioctl(p[i].fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), TUNSETIFF, &request)) return perror("tap"), 1;
    }
    puts("ready"), fflush(stdout);
    for (;;) {
        double wait = count ? heap[0]->due - now_ms() : 500;
        wait = wait < 0.1 ? 0.1 : wait > 500 ? 500 : wait;
        ppoll(p, 3, &(struct timespec){0, wait * 1e6}, 0);
        if (p[2].revents) {
            int size = read(0, bytes, 100);
            if (size <= 0) return 0;
            bytes[size] = 0, sscanf(bytes, "%lf %lf %lf %lf %lf %lf", &delay, &jitter, &reorders, &loss, &megabits, &queue);
        }
        for (int i = 0; i < 2; i++)
            for (int n = 0, size; p[i].revents && n < 256 && (size = read(p[i].fd, bytes, sizeof bytes)) > 0; n++) {
                double t = now_ms();
                if (megabits) {
                    if (free_at[i] > t + queue) continue;
                    t = free_at[i] = (free_at[i] > t ? free_at[i] : t) + size * 8e-3 / megabits;
                }
                if (bytes[12] == 8 && !bytes[13] && bytes[23] == 17 && drand48() * 1000 < loss) continue;
                struct frame *f = malloc(sizeof *f + size);
                t += delay + jitter * drand48();
                last[i] = f->due = !reorders && t <= last[i] ? last[i] + 1e-4 : t;
                f->to = !i, f->size = size, memcpy(f->bytes, bytes, size), push(f);
            }
        for (double t = now_ms(); count && heap[0]->due <= t;) {
            struct frame *f = pop();
            write(p[f->to].fd, f->bytes, f->size), free(f);
        }
    }
}
