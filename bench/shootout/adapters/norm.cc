// NRL NORM: by default one session, group and stream per publisher, with Reed-Solomon FEC.
#include <arpa/inet.h>
#include <normApi.h>

#include <cmath>

#include "common.h"

namespace {
constexpr int SEGMENT = 1400;
NormInstanceHandle instance;
struct Outlet {
    NormObjectHandle stream;
    std::vector<Pack> packs;
};
std::vector<Outlet> outlets;  // by channel
bool has_packs;
std::vector<pollfd> fds;
Unpacker unpacker;

struct Reader {
    int publisher;
    bool aligned = false;  // the stream is at the start of a record
    size_t size = 0;
    char bytes[1 << 16];
};

struct Settings {
    int data, parity;
    uint32_t window;  // bytes
    explicit Settings(const so_config &c)
        : data(tune("BLOCK", 8)), parity(tune("PARITY", 2)),
          window(std::min(window_packets(c) * SEGMENT, 1e9) / std::sqrt(channels_each())) {}
};

NormSessionHandle open_session(const so_config &c, int channel) {
    if (!instance) REQUIRE(instance = NormCreateInstance());
    NormSessionHandle s = NormCreateSession(instance, group(channel).c_str(), 7000 + channel, ntohl(inet_addr(c.address)));
    REQUIRE(s);
    NormSetMulticastInterface(s, "eth0");
    NormSetTxRate(s, tune("RATE_BPS", 100e9));
    return s;
}

NormObjectHandle open_stream(const so_config *c, int channel) {
    const Settings settings(*c);
    NormSessionHandle s = open_session(*c, channel);
    NormSetGrttProbingMode(s, NORM_PROBE_NONE);  // probing would raise the GRTT to 1 ms or more
    NormSetGrttEstimate(s, tune("GRTT_US", by_size(*c, 100, 500, 500)) * 1e-6);
    NormSetBackoffFactor(s, tune("BACKOFF", by_size(*c, 0, 2, 2)));
    NormSetGroupSize(s, c->desks);
    NormSetFlowControl(s, 0);  // never wait for a receiver
    REQUIRE(NormStartSender(s, NormGetRandomSessionId(), 32 << 20, SEGMENT, settings.data, settings.parity));
    NormSetAutoParity(s, tune("AUTO_PARITY", 1));
    NormSetTxSocketBuffer(s, SOCKET_BUFFER), NormSetRxSocketBuffer(s, SOCKET_BUFFER);
    NormObjectHandle stream = NormStreamOpen(s, settings.window);
    REQUIRE(stream);
    NormStreamSetPushEnable(stream, true);  // overwrite the oldest data when the window is full
    return stream;
}

int open_publisher(const so_config *c) {
    outlets.resize(channels(*c));
    for (uint32_t n : own_channels(*c)) outlets[n].stream = open_stream(c, n);
    return 0;
}

int publish(uint32_t topic, const void *data, size_t size) {
    auto &packs = outlets[topic % outlets.size()].packs;
    has_packs = true;
    if (packs.empty() || !packs.back().fits(size, sizeof(Pack::bytes))) packs.emplace_back();
    packs.back().add(topic, data, size);
    return 0;
}

void flush(uint64_t) {
    if (!has_packs) return;
    NormSuspendInstance(instance);  // take the protocol thread's lock once per tick
    for (auto &[stream, packs] : outlets) {
        for (Pack &pack : packs) {
            REQUIRE(NormStreamWrite(stream, pack.bytes, pack.size) == pack.size);
            NormStreamMarkEom(stream);
        }
        if (!packs.empty()) NormStreamFlush(stream, true, NORM_FLUSH_ACTIVE);  // active: reveals a lost tail
        packs.clear();
    }
    for (NormEvent event; NormGetNextEvent(instance, &event, false);) {}
    NormResumeInstance(instance);
    has_packs = false;
}

int open_subscriber(const so_config *c, const so_sink *sink) {
    const Settings settings(*c);
    unpacker.open(*c, *sink);
    for (uint32_t n : own_channels(*c)) {
        NormSessionHandle s = open_session(*c, n);
        NormSetUserData(s, new Reader{int(n % c->publishers)});
        NormSetDefaultUnicastNack(s, tune("UNICAST_NACK", 1));
        NormSetDefaultSyncPolicy(s, NORM_SYNC_STREAM);
        REQUIRE(NormPreallocateRemoteSender(s, 16 << 20, SEGMENT, settings.data, settings.parity, settings.window));
        REQUIRE(NormStartReceiver(s, 16 << 20));
        NormSetRxSocketBuffer(s, SOCKET_BUFFER);
    }
    fds = {{NormGetDescriptor(instance), POLLIN, 0}};
    return 0;
}

void read_stream(NormObjectHandle object, Reader &r) {
    while (r.aligned || (r.aligned = NormStreamSeekMsgStart(object))) {
        unsigned room = sizeof r.bytes - r.size, got = room;
        if (!NormStreamRead(object, r.bytes + r.size, &got)) {  // a break in the stream
            unpacker.sink.loss(r.publisher, SO_ANY);
            r.aligned = false, r.size = 0;
            continue;
        }
        size_t taken = unpacker.deliver(r.bytes, r.size += got);
        memmove(r.bytes, r.bytes + taken, r.size -= taken);
        if (got < room) break;
    }
}

void poll_once(uint64_t until) {
    NormEvent event;
    if (!wait_readable(fds, until) || !NormGetNextEvent(instance, &event, false) || !event.session) return;
    Reader &r = *(Reader *)NormGetUserData(event.session);
    if (event.type == NORM_RX_OBJECT_UPDATED) read_stream(event.object, r);
    if (event.type == NORM_RX_OBJECT_ABORTED) {
        unpacker.sink.loss(r.publisher, SO_ANY);
        r.aligned = false, r.size = 0;
    }
}
}  // namespace

const so_adapter shootout_adapter = {open_publisher, publish, flush, open_subscriber, poll_once, nullptr};
