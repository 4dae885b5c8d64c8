// OpenPGM over UDP: by default one session and group per publisher, driven from the calling thread.
#include <netinet/in.h>
#include <pgm/pgm.h>

#include <cmath>

#include "common.h"

namespace {
struct Session {
    pgm_sock_t *socket;
    int publisher;
    uint64_t timer;  // when OpenPGM next wants to be called
};
std::vector<Session> sessions;
std::vector<pollfd> fds;  // one per session
std::vector<Pack> packs;  // one per session
uint32_t publishers;
Unpacker unpacker;

void open_session(const so_config &c, int channel, bool sending) {
    pgm_error_t *error = nullptr;
    pgm_addrinfo_t *info;
    pgm_sock_t *s;
    REQUIRE(pgm_getaddrinfo((c.address + (";" + group(channel))).c_str(), nullptr, &info, &error));
    REQUIRE(pgm_socket(&s, AF_INET, SOCK_SEQPACKET, IPPROTO_UDP, &error));
    auto set = [&](int name, const auto &value) { REQUIRE(pgm_setsockopt(s, IPPROTO_PGM, name, &value, sizeof value)); };
    const int port = 7000 + channel, window = std::min(window_packets(c), 1e6) / std::sqrt(channels_each());
    set(PGM_UDP_ENCAP_UCAST_PORT, port), set(PGM_UDP_ENCAP_MCAST_PORT, port);
    set(PGM_IP_ROUTER_ALERT, 0), set(PGM_MTU, 1500);
    pgm_setsockopt(s, SOL_SOCKET, SO_RCVBUF, &SOCKET_BUFFER, sizeof(int));
    pgm_setsockopt(s, SOL_SOCKET, SO_SNDBUF, &SOCKET_BUFFER, sizeof(int));
    if (sending) {  // no rate limit; all times are microseconds
        const int heartbeats[] = {1000, 1000, 2000, 4000, 8000, 16000, 50000, 100000, 1000000};
        set(PGM_SEND_ONLY, 1), set(PGM_TXW_SQNS, window);
        set(PGM_AMBIENT_SPM, 100000), set(PGM_HEARTBEAT_SPM, heartbeats);
    } else {
        const int retry = tune("RETRY_US", by_size(c, 2000, 10000, 10000));
        set(PGM_RECV_ONLY, 1), set(PGM_PASSIVE, 0), set(PGM_RXW_SQNS, window);
        set(PGM_PEER_EXPIRY, 60000000), set(PGM_SPMR_EXPIRY, 25000);
        set(PGM_NAK_BO_IVL, int(tune("BACKOFF_US", by_size(c, 50, 500, 2000))));
        set(PGM_NAK_RPT_IVL, retry), set(PGM_NAK_RDATA_IVL, retry);
        set(PGM_NAK_DATA_RETRIES, 250), set(PGM_NAK_NCF_RETRIES, 250);
    }
    pgm_sockaddr_t name{};
    name.sa_port = port;
    REQUIRE(pgm_gsi_create_from_string(&name.sa_addr.gsi, c.address, -1));
    pgm_interface_req_t interface{};
    interface.ir_interface = info->ai_recv_addrs[0].gsr_interface;
    interface.ir_address = info->ai_send_addrs[0].gsr_addr;
    REQUIRE(pgm_bind3(s, &name, sizeof name, &interface, sizeof interface, &interface, sizeof interface, &error));
    const group_req join{interface.ir_interface, info->ai_recv_addrs[0].gsr_group};
    set(PGM_JOIN_GROUP, join), set(PGM_SEND_GROUP, join);
    set(PGM_MULTICAST_LOOP, 0), set(PGM_MULTICAST_HOPS, 1), set(PGM_NOBLOCK, 1);
    REQUIRE(pgm_connect(s, &error));
    int fd;
    socklen_t size = sizeof fd;
    REQUIRE(pgm_getsockopt(s, IPPROTO_PGM, PGM_RECV_SOCK, &fd, &size));
    sessions.push_back({s, int(channel % c.publishers), 0});
    fds.push_back({fd, POLLIN, 0});
}

// Reads data or NAKs and runs the timers. A publisher sends one queued repair per call.
void serve(Session &s) {
    pgm_msgv_t packets[64];
    size_t bytes = 0;
    int status = pgm_recvmsgv(s.socket, packets, std::size(packets), MSG_DONTWAIT, &bytes, nullptr);
    s.timer = 0;
    if (status == PGM_IO_STATUS_NORMAL) {
        for (pgm_msgv_t *p = packets; bytes; bytes -= p++->msgv_skb[0]->len)
            unpacker.deliver(p->msgv_skb[0]->data, p->msgv_skb[0]->len);
    } else if (status == PGM_IO_STATUS_RESET) {
        unpacker.sink.loss(s.publisher, SO_ANY);
    } else {
        timeval left{};
        socklen_t size = sizeof left;
        pgm_getsockopt(s.socket, IPPROTO_PGM, PGM_TIME_REMAIN, &left, &size);
        s.timer = now() + (status == PGM_IO_STATUS_WOULD_BLOCK ? 20000000 : left.tv_sec * 1000000000 + left.tv_usec * 1000);
    }
}

int open_publisher(const so_config *c) {
    REQUIRE(pgm_init(nullptr));
    for (uint32_t n : own_channels(*c)) open_session(*c, n, true);
    for (Session &s : sessions) {
        int fd;
        socklen_t size = sizeof fd;
        REQUIRE(pgm_getsockopt(s.socket, IPPROTO_PGM, PGM_REPAIR_SOCK, &fd, &size));
        fds.push_back({fd, POLLIN, 0});  // readable while repairs are queued
    }
    packs.resize(sessions.size()), publishers = c->publishers;
    return 0;
}

void send_pack(size_t i) {
    Pack &pack = packs[i];
    while (pack.size && pgm_send(sessions[i].socket, pack.bytes, pack.size, nullptr) != PGM_IO_STATUS_NORMAL)
        serve(sessions[i]);
    pack.size = 0;
}

int publish(uint32_t topic, const void *data, size_t size) {
    const size_t i = topic / publishers % packs.size();
    if (!packs[i].fits(size, 1440)) send_pack(i);
    packs[i].add(topic, data, size);
    return 0;
}

void flush(uint64_t idle_until) {
    const size_t count = sessions.size();
    for (size_t i = 0; i < count; i++) send_pack(i);
    for (Session &s : sessions)
        if (count == 1 || s.timer <= now()) serve(s);
    for (int n = 0; (n < 64 || now() < idle_until) && wait_readable(fds, idle_until); n++)
        for (size_t i = 0; i < count; i++)
            if (fds[i].revents || fds[count + i].revents) serve(sessions[i]);
}

int open_subscriber(const so_config *c, const so_sink *sink) {
    REQUIRE(pgm_init(nullptr));
    unpacker.open(*c, *sink);
    for (uint32_t n : own_channels(*c)) open_session(*c, n, false);
    return 0;
}

void poll_once(uint64_t until) {
    for (Session &s : sessions) until = std::min(until, s.timer);
    wait_readable(fds, until);
    for (size_t i = 0; i < sessions.size(); i++)
        if (fds[i].revents || sessions[i].timer <= now()) serve(sessions[i]);
}
}  // namespace

const so_adapter shootout_adapter = {open_publisher, publish, flush, open_subscriber, poll_once, nullptr};
