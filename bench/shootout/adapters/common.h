// Helpers shared by the bundled adapters.
#pragma once
#include <poll.h>
#include <time.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <set>
#include <string>
#include <vector>

#include "../adapter.h"

#define REQUIRE(ok) \
    do { \
        if (!(ok)) fprintf(stderr, "%s:%d: failed: %s\n", __FILE__, __LINE__, #ok), _Exit(1); \
    } while (0)

constexpr int SOCKET_BUFFER = 16 << 20;

inline uint64_t now() {
    timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000ull + t.tv_nsec;
}

// Sleeps until a descriptor is readable (true) or the time comes (false).
inline bool wait_readable(std::vector<pollfd> &fds, uint64_t until) {
    uint64_t t = now(), left = until > t ? until - t : 0;
    timespec timeout{time_t(left / 1000000000), long(left % 1000000000)};
    return ppoll(fds.data(), fds.size(), &timeout, nullptr) > 0;
}

// A setting that `run --tune NAME=VALUE` can override.
inline double tune(const std::string &name, double standard) {
    const char *value = getenv(("SHOOTOUT_" + name).c_str());
    return value ? atof(value) : standard;
}

// Picks a timer for a few desks, a few dozen, or a crowd.
inline double by_size(const so_config &c, double few, double dozens, double crowd) {
    return c.desks <= 8 ? few : c.desks <= 64 ? dozens : crowd;
}

// Multicast group n. The addresses are odd because Aeron uses the next one up for feedback.
inline std::string group(uint32_t n) { return "239.1." + std::to_string(n / 128) + "." + std::to_string(n % 128 * 2 + 1); }

// The reliable multicast peers spread each publisher's topics over this many channels, each with a group of its own.
// Topic t is on channel t % channels, and channel n belongs to publisher n % publishers.
#ifndef CHANNELS
#define CHANNELS 1
#endif
inline double channels_each() { return tune("CHANNELS", CHANNELS); }
inline uint32_t channels(const so_config &c) { return c.publishers * channels_each(); }

// The channels that a publisher sends on, or that a desk needs.
inline std::set<uint32_t> own_channels(const so_config &c) {
    std::set<uint32_t> own;
    for (uint32_t i = 0; i < c.topic_count; i++) own.insert(c.topics[i] % channels(c));
    return own;
}

// Packets one publisher sends in its window: full ones, plus a short one at the end of a tick.
inline double window_packets(const so_config &c) {
    return c.window_s * std::min(c.rate * 1.0, c.rate / 5.0 + c.ticks_per_s / 2);
}

// Small messages packed into one packet as [size:2][topic:2][bytes] records.
struct Pack {
    size_t size = 0;
    alignas(16) char bytes[1472];  // OpenPGM 5.3's SSE2 copy crashes on other alignments

    bool fits(size_t message, size_t limit) const { return size + 4 + message <= limit; }
    void add(uint32_t topic, const void *data, size_t message) {
        uint16_t head[2] = {uint16_t(message), uint16_t(topic)};
        memcpy(bytes + size, head, 4);
        memcpy(bytes + size + 4, data, message);
        size += 4 + message;
    }
};

// The desk's side of Pack: drops the topics this desk did not ask for.
struct Unpacker {
    so_sink sink;
    std::vector<bool> wanted;

    void open(const so_config &c, const so_sink &s) {
        sink = s;
        wanted.resize(1 << 16);
        for (uint32_t i = 0; i < c.topic_count; i++) wanted[c.topics[i]] = true;
    }
    // Delivers the whole records and returns how many bytes they took.
    size_t deliver(const void *data, size_t size) const {
        const char *bytes = (const char *)data;
        size_t at = 0;
        for (uint16_t head[2]; at + 4 <= size; at += 4 + head[0]) {
            memcpy(head, bytes + at, 4);
            if (at + 4 + head[0] > size) break;
            if (wanted[head[1]]) sink.message(head[1], bytes + at + 4, head[0]);
        }
        return at;
    }
};
