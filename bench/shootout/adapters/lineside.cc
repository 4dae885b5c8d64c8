// Lineside through its C API, with default settings. Topic n is named "t.n", and publisher n "p-n".
#include <lineside.h>

#include "common.h"

#define OK(call) \
    do { \
        if ((call) != LINESIDE_OK) fprintf(stderr, "%s: %s\n", #call, lineside_last_error()), _Exit(1); \
    } while (0)

namespace {
lineside_publisher *publisher;
lineside_subscriber *subscriber;
std::vector<uint32_t> topic_ids;  // by the shootout's number
so_sink sink;

std::string topic_name(uint32_t topic) { return "t." + std::to_string(topic); }

int number_in(lineside_text name) {
    int number = 0;
    for (size_t i = 2; i < name.size; i++) number = 10 * number + name.data[i] - '0';
    return number;
}

int open_publisher(const so_config *c) {
    OK(lineside_publisher_open(nullptr, ("p-" + std::to_string(c->index)).c_str(), &publisher));
    topic_ids.resize(1 + *std::max_element(c->topics, c->topics + c->topic_count));
    for (uint32_t i = 0; i < c->topic_count; i++)
        OK(lineside_declare(publisher, topic_name(c->topics[i]).c_str(), &topic_ids[c->topics[i]]));
    // As for Aeron: fault in the window, as it would be in steady state.
    OK(lineside_reserve(publisher, tune("RESERVE", 1) * 270.0 * c->rate * c->window_s));
    return 0;
}

// Messages gather here until the end of a tick, as they do in the adapters that pack them.
const bool uses_batches = tune("BATCH", 1);
lineside_outgoing batch[64];
char batch_bytes[32 << 10];
size_t batch_count, batch_used;

void publish_batch() {
    OK(lineside_publish_batch(publisher, batch, batch_count, nullptr));
    batch_count = batch_used = 0;
}

int publish(uint32_t topic, const void *data, size_t size) {
    if (!uses_batches) return lineside_publish(publisher, topic_ids[topic], data, size, nullptr);
    if (batch_count == std::size(batch) || batch_used + size > sizeof batch_bytes) publish_batch();
    batch[batch_count++] = {topic_ids[topic], memcpy(batch_bytes + batch_used, data, size), size};
    batch_used += size;
    return 0;
}

const bool flushes = tune("FLUSH", 1);

void flush(uint64_t) {
    publish_batch();
    if (flushes) OK(lineside_flush(publisher));
}

int open_subscriber(const so_config *c, const so_sink *s) {
    sink = *s;
    OK(lineside_subscriber_open(nullptr, &subscriber));
    for (uint32_t i = 0; i < c->topic_count; i++)
        OK(lineside_subscribe(subscriber, topic_name(c->topics[i]).c_str(), 0, nullptr));
    return 0;
}

void handle(void *, const lineside_event *e) {
    if (e->kind == LINESIDE_MESSAGE) sink.message(number_in(e->topic), e->payload, e->payload_size);
    if (e->kind == LINESIDE_LOSS) sink.loss(number_in(e->publisher), number_in(e->stream));
}

void poll_once(uint64_t until) {
    OK(lineside_poll_each(subscriber, handle, nullptr, std::max<int64_t>(0, until - now()), nullptr));
}

// Appends a line with the counters that are not zero.
void write_counters(const char *path) {
    lineside_counter all[256];
    size_t count = 0;
    OK(publisher ? lineside_publisher_counters(publisher, all, std::size(all), &count)
                 : lineside_subscriber_counters(subscriber, all, std::size(all), &count));
    std::string line = publisher ? "publisher" : "desk";
    for (const lineside_counter *c = all; c < all + count; c++)
        if (c->value) line += " " + std::string(c->name.data, c->name.size) + "=" + std::to_string(c->value);
    if (FILE *file = fopen(path, "a")) fprintf(file, "%s\n", line.c_str()), fclose(file);
}

void close_all() {
    if (const char *path = getenv("SHOOTOUT_COUNTERS")) write_counters(path);
    lineside_publisher_close(publisher);
    lineside_subscriber_close(subscriber);
}
}  // namespace

const so_adapter shootout_adapter = {open_publisher, publish, flush, open_subscriber, poll_once, close_all};
