// Aeron multicast: by default one channel per publisher. The C media driver is embedded and invoked from the
// calling thread, which sleeps on the driver's sockets: no spinning and no hand-off between threads.
extern "C" {
#include <aeron_driver.h>
}
#include <aeronc.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <fstream>

#include "common.h"

#define OK(call) \
    do { \
        if ((call) < 0) fprintf(stderr, "%s: %s\n", #call, aeron_errmsg()), _Exit(1); \
    } while (0)

namespace {
constexpr int STREAM = 1, RECEIVED_HIGH_MARK = 3, RECEIVED_POSITION = 5;  // the last two are counter types
aeron_driver_t *driver;
aeron_t *client;
struct Outlet {
    aeron_exclusive_publication_t *publication = nullptr;
    Pack pack;
};
std::vector<Outlet> outlets;  // by channel
std::vector<aeron_subscription_t *> subscriptions;
std::vector<pollfd> fds;
std::vector<int64_t *> high_marks, positions;
bool images_changed;
uint64_t backoff_us;
std::string receiver_window;
Unpacker unpacker;

int work() { return aeron_driver_main_do_work(driver) + aeron_main_do_work(client); }

// Of one channel: under Zipf's law the busiest has up to a quarter of the traffic more than its even share.
double window_bytes(const so_config &c) {
    return 270.0 * c.rate * c.window_s * std::min(1.0, 0.25 + 1 / channels_each());
}

// Whole logs would not fit in memory. Fault in as much as a run uses, as it would be in steady state.
void touch_logs(const so_config &c) {
    constexpr size_t STEP = 1 << 20;
    std::vector<std::pair<size_t, size_t>> logs;
    std::ifstream maps("/proc/self/maps");
    size_t from, to;
    for (std::string line; getline(maps, line);)
        if (line.find(".logbuffer") != line.npos && sscanf(line.c_str(), "%zx-%zx", &from, &to) == 2)
            logs.push_back({from, std::min<size_t>(to, from + window_bytes(c) / std::max(1.0, channels_each() / 4))});
    for (auto [at, end] : logs)
        for (; at + STEP <= end; at += STEP, work()) madvise((void *)at, STEP, MADV_POPULATE_WRITE);
}

void start(const so_config &c) {
    auto set = [](const char *name, const std::string &value) { setenv(name, value.c_str(), 0); };
    auto number = [](double value) { return std::to_string(int64_t(value)); };
    // Half a term is repairable.
    double term = 1 << 20;
    while (term / 2 < window_bytes(c) && term < (1 << 30)) term *= 2;
    set("AERON_DIR", c.scratch + std::string("/aeron"));
    set("AERON_THREADING_MODE", "INVOKER"), set("AERON_DRIVER_ASYNC_EXECUTOR_THREADS", "0");
    set("AERON_TERM_BUFFER_LENGTH", number(term)), set("AERON_PERFORM_STORAGE_CHECKS", "false");
    set("AERON_TERM_BUFFER_SPARSE_FILE", "true");  // see touch_logs
    set("AERON_MTU_LENGTH", "1472"), set("AERON_SOCKET_MULTICAST_TTL", "1");
    set("AERON_SOCKET_SO_RCVBUF", number(SOCKET_BUFFER)), set("AERON_SOCKET_SO_SNDBUF", number(SOCKET_BUFFER));
    // A receiver window as long as the sender's lets a paused desk ask for all it missed.
    receiver_window = "|rcv-wnd=" + number(term / 2) + "|so-rcvbuf=" + number(std::max<double>(term / 2, SOCKET_BUFFER));
    set("AERON_RECEIVER_IO_VECTOR_CAPACITY", "16"), set("AERON_SENDER_IO_VECTOR_CAPACITY", "16");
    set("AERON_NETWORK_PUBLICATION_MAX_MESSAGES_PER_SEND", "16"), set("AERON_SEND_TO_STATUS_POLL_RATIO", "1");
    backoff_us = tune("BACKOFF_US", by_size(c, 100, 500, 2000));
    set("AERON_NAK_MULTICAST_GROUP_SIZE", number(c.desks));
    set("AERON_NAK_MULTICAST_MAX_BACKOFF", number(backoff_us) + "us");
    set("AERON_RETRANSMIT_UNICAST_LINGER", number(tune("LINGER_US", by_size(c, 200, 1000, 2000))) + "us");
    set("AERON_CLIENT_LIVENESS_TIMEOUT", "30s"), set("AERON_PUBLICATION_UNBLOCK_TIMEOUT", "45s");
    set("AERON_DRIVER_TIMEOUT", "30000");

    aeron_driver_context_t *driver_context;
    OK(aeron_driver_context_init(&driver_context));
    OK(aeron_driver_init(&driver, driver_context));
    OK(aeron_driver_start(driver, true));
    aeron_driver_main_do_work(driver);
    aeron_context_t *context;
    OK(aeron_context_init(&context));
    OK(aeron_context_set_use_conductor_agent_invoker(context, true));
    OK(aeron_init(&client, context));
    OK(aeron_start(client));
}

std::string channel(const so_config &c, int n) {  // fc=max: never wait for a slow desk
    return "aeron:udp?endpoint=" + group(n) + ":" + std::to_string(7000 + n) + "|interface=" + c.address + "|fc=max";
}

void find_sockets() {
    for (int fd = 3, type; fd < 1024; fd++) {
        socklen_t size = sizeof type;
        if (!getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &size) && type == SOCK_DGRAM) fds.push_back({fd, POLLIN, 0});
    }
}

int open_publisher(const so_config *c) {
    start(*c);
    outlets.resize(channels(*c));
    for (uint32_t n : own_channels(*c)) {
        aeron_async_add_exclusive_publication_t *request;
        OK(aeron_async_add_exclusive_publication(&request, client, channel(*c, n).c_str(), STREAM));
        for (auto &p = outlets[n].publication; !p; work()) OK(aeron_async_add_exclusive_publication_poll(&p, request));
    }
    find_sockets();
    const uint64_t give_up = now() + 20000000000;  // a channel may have no listener
    for (uint32_t n : own_channels(*c))
        while (!aeron_exclusive_publication_is_connected(outlets[n].publication) && now() < give_up)
            if (!work()) wait_readable(fds, now() + 1000000);
    touch_logs(*c);
    return 0;
}

void send_pack(Outlet &outlet) {
    auto &[publication, pack] = outlet;
    while (pack.size && aeron_exclusive_publication_is_connected(publication) &&
           aeron_exclusive_publication_offer(publication, (uint8_t *)pack.bytes, pack.size, nullptr, nullptr) < 0)
        work();
    pack.size = 0;
}

int publish(uint32_t topic, const void *data, size_t size) {
    Outlet &outlet = outlets[topic % outlets.size()];
    if (!outlet.pack.fits(size, 1440)) send_pack(outlet);
    outlet.pack.add(topic, data, size);
    return 0;
}

void flush(uint64_t idle_until) {
    for (Outlet &outlet : outlets) send_pack(outlet);
    do {
        for (int n = 0; n < 64 && work(); n++) {}
    } while (now() < idle_until && wait_readable(fds, idle_until));
}

void on_image(void *, aeron_subscription_t *, aeron_image_t *) { images_changed = true; }
void on_image_lost(void *publisher, aeron_subscription_t *, aeron_image_t *) {
    images_changed = true;
    unpacker.sink.loss(intptr_t(publisher), SO_ANY);
}

bool has_gap() {
    if (images_changed) {
        images_changed = false;
        high_marks.clear(), positions.clear();
        auto visit = [](int64_t, int32_t id, int32_t type, const uint8_t *, size_t, const char *, size_t, void *) {
            int64_t *value = aeron_counters_reader_addr(aeron_counters_reader(client), id);
            if (type == RECEIVED_HIGH_MARK) high_marks.push_back(value);
            if (type == RECEIVED_POSITION) positions.push_back(value);
        };
        aeron_counters_reader_foreach_counter(aeron_counters_reader(client), visit, nullptr);
    }
    int64_t missing = 0;
    for (int64_t *value : high_marks) missing += *value;
    for (int64_t *value : positions) missing -= *value;
    return missing > 0;
}

void poll_once(uint64_t until) {
    auto on_fragment = [](void *, const uint8_t *data, size_t size, aeron_header_t *) { unpacker.deliver(data, size); };
    work();
    bool more = false;
    for (auto *s : subscriptions) more |= aeron_subscription_poll(s, on_fragment, nullptr, 256) == 256;
    if (more) return;
    if (has_gap()) {  // keep the NAK timer running, and send a NAK that has just come due
        // Scanning a long gap is slow: empty the sockets between scans, as a receiver thread would.
        for (int n = 0; n < 1000 && aeron_driver_receiver_do_work(&driver->receiver); n++) {}
        until = work() ? 0 : now() + backoff_us * 1000 / 2;
        if (!has_gap()) return;
    }
    wait_readable(fds, until);
}

int open_subscriber(const so_config *c, const so_sink *sink) {
    start(*c);
    unpacker.open(*c, *sink);
    for (uint32_t n : own_channels(*c)) {
        const intptr_t p = n % c->publishers;
        aeron_async_add_subscription_t *request;
        aeron_subscription_t *s = nullptr;
        const std::string uri = channel(*c, n) + receiver_window;
        OK(aeron_async_add_subscription(&request, client, uri.c_str(), STREAM, on_image, nullptr, on_image_lost, (void *)p));
        for (; !s; work()) OK(aeron_async_add_subscription_poll(&s, request));
        subscriptions.push_back(s);
    }
    find_sockets();
    for (auto *s : subscriptions)
        while (!aeron_subscription_is_connected(s)) poll_once(now() + 1000000);
    touch_logs(*c);
    return 0;
}
}  // namespace

const so_adapter shootout_adapter = {open_publisher, publish, flush, open_subscriber, poll_once, nullptr};
