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

struct load {
    char **payloads;
    size_t size, done;
};

static void check(void *context, const lineside_event *e) {
    struct load *load = context;
    REQUIRE(e->kind != LINESIDE_LOSS, "a loss");
    if (e->kind != LINESIDE_MESSAGE) return;
    const char *expected = load->payloads[load->done++ % 26];
    REQUIRE(e->payload_size == load->size && !memcmp(e->payload, expected, load->size), "a wrong message");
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
    struct load load = {payloads, size, 0};
    while (load.done < count) OK(lineside_poll_each(subscriber, check, &load, 20000000, NULL));
}
