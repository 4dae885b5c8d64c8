// A feed or a desk for a NATS cluster, with the stock client's default settings, unless PING_MS is set.
// journal/first-measurements.md says how it was run.
//
//   client feed URLS INDEX SECONDS RATE
//   client desk URLS INDEX SECONDS
//
// A desk prints how many messages it got, how many it missed, and the longest that any one feed seemed silent.
// That needs no common clock. It is a lower bound on the freeze, in which a lost message counts as infinite.
#include <nats/nats.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { FEEDS = 40, TOPICS_A_FEED = 50, FEEDS_A_DESK = 6, SMALLEST = 80, LARGEST = 400, MOST_SERVERS = 8 };

struct heard {
    uint64_t newest, messages;
    double at, longest_silence;
};

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void require(natsStatus status) {
    if (status == NATS_OK) return;
    fprintf(stderr, "%s\n", natsStatus_GetText(status));
    exit(1);
}

// Message n says n, so a desk can count what it missed. A publish that fails is a message lost.
static void feed(natsConnection *connection, int index, double seconds, double rate) {
    uint64_t payload[LARGEST / 8] = {0};
    for (double start = now(); now() < start + seconds; usleep(1000)) {
        while (payload[0] < (now() - start) * rate) {
            char subject[32];
            snprintf(subject, sizeof subject, "feed%d.%d", index, rand() % TOPICS_A_FEED);
            payload[0]++;
            natsConnection_Publish(connection, subject, payload, SMALLEST + rand() % (LARGEST - SMALLEST + 1));
        }
    }
    natsConnection_FlushTimeout(connection, 1000);
}

static void on_message(natsConnection *connection, natsSubscription *subscription, natsMsg *message, void *closure) {
    struct heard *heard = closure;
    double at = now();
    if (heard->messages++ && at - heard->at > heard->longest_silence) heard->longest_silence = at - heard->at;
    heard->at = at;
    memcpy(&heard->newest, natsMsg_GetData(message), sizeof heard->newest);
    natsMsg_Destroy(message);
}

// Start desks first, and let them stop a little before the feeds do: a feed that is silent at the end is frozen.
static void desk(natsConnection *connection, int index, double seconds) {
    static struct heard heard[FEEDS_A_DESK];
    for (int nth = 0; nth < FEEDS_A_DESK; nth++) {
        char subject[32];
        natsSubscription *subscription;
        snprintf(subject, sizeof subject, "feed%d.*", (index + nth) % FEEDS);
        require(natsConnection_Subscribe(&subscription, connection, subject, on_message, &heard[nth]));
    }
    sleep(seconds);
    natsConnection_Close(connection);

    uint64_t messages = 0, missed = 0;
    double end = now(), longest = 0;
    int still_silent = 0;
    for (struct heard *one = heard; one < heard + FEEDS_A_DESK; one++) {
        messages += one->messages;
        missed += one->newest - one->messages;
        still_silent += end - one->at > 1;
        if (one->longest_silence > longest) longest = one->longest_silence;
        if (end - one->at > longest) longest = end - one->at;
    }
    printf("{\"desk\": %d, \"messages\": %lu, \"missed\": %lu, \"silence_ms\": %.0f, \"feeds_still_silent\": %d}\n",
           index, messages, missed, longest * 1e3, still_silent);
}

int main(int count, char **arguments) {
    int is_feed = count == 6 && !strcmp(arguments[1], "feed");
    if (!is_feed && (count != 5 || strcmp(arguments[1], "desk"))) {
        fprintf(stderr, "usage: client feed URLS INDEX SECONDS RATE | client desk URLS INDEX SECONDS\n");
        return 2;
    }
    natsConnection *connection;
    natsOptions *options;
    const char *urls[MOST_SERVERS];
    int servers = 0;
    for (char *url = strtok(arguments[2], ","); url && servers < MOST_SERVERS; url = strtok(NULL, ",")) urls[servers++] = url;
    require(natsOptions_Create(&options));
    require(natsOptions_SetServers(options, urls, servers));
    if (getenv("PING_MS")) require(natsOptions_SetPingInterval(options, atoi(getenv("PING_MS"))));
    srand(getpid());
    require(natsConnection_Connect(&connection, options));
    if (is_feed) feed(connection, atoi(arguments[3]), atof(arguments[4]), atof(arguments[5]));
    else desk(connection, atoi(arguments[3]), atof(arguments[4]));
    return 0;
}
