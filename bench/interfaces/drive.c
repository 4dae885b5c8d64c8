// The load of drive.rs, through C.
#include <lineside.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define REQUIRE(condition, complaint) \
    do { \
        if (!(condition)) fprintf(stderr, "%s\n", complaint), exit(1); \
    } while (0)
#define OK(call) REQUIRE((call) == LINESIDE_OK, lineside_last_error())

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    REQUIRE(argc >= 4, "usage: pub COUNT SIZE RATE, or sub COUNT SIZE");
    const size_t count = atol(argv[2]), size = atol(argv[3]);
    char *payloads[26];
    for (int n = 0; n < 26; n++) payloads[n] = memset(malloc(size), 'a' + n, size);
    size_t done = 0;
    if (!strcmp(argv[1], "pub")) {
        lineside_publisher *publisher;
        uint32_t topic;
        OK(lineside_publisher_open(NULL, "p0", &publisher));
        OK(lineside_declare(publisher, "t.0", &topic));
        for (const double rate = atof(argv[4]), began = now(); done < count; usleep(1000))
            for (size_t due = (now() - began) * rate; done < due && done < count; done++)
                OK(lineside_publish(publisher, topic, payloads[done % 26], size, NULL));
        lineside_publisher_close(publisher);
        return 0;
    }
    lineside_subscriber *subscriber;
    OK(lineside_subscriber_open(NULL, &subscriber));
    OK(lineside_subscribe(subscriber, "t.*", 0, NULL));
    while (done < count) {
        static lineside_event events[256];
        size_t got;
        OK(lineside_poll(subscriber, events, 256, 20000000, &got));
        for (const lineside_event *e = events; e < events + got; e++) {
            REQUIRE(e->kind != LINESIDE_LOSS, "a loss");
            if (e->kind != LINESIDE_MESSAGE) continue;
            REQUIRE(e->payload_size == size && !memcmp(e->payload, payloads[done % 26], size), "a wrong message");
            done++;
        }
    }
}
