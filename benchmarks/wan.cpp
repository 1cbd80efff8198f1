// A wide-area network on one port of a bridge, for kernels without netem. sites.py builds it, and runs one for each of the port's queues.
//
//     wan TAP_DESCRIPTOR LOSS RTT_AB RTT_BC RTT_CA
//
// Host n has the address 02:00:00:00:00:n+1 and is at site n mod 3. Hosts at other sites know it as 02:00:00:00:01:n+1, which
// leads here. Jitter adds up to a fifth to a round trip, and the packets of one connection stay in order, as on one real path.
#include <arpa/inet.h>
#include <netinet/if_ether.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <vector>

namespace {

// The kernel passes a run of TCP segments as one frame, which costs a tenth as much. This is virtio_net_hdr.
struct Offload {
    uint8_t flags, kind;
    uint16_t headerBytes, segmentBytes, checksumStart, checksumOffset;
};

struct [[gnu::packed]] Headers {
    Offload offload;
    ethhdr ethernet;
    iphdr ip;
    tcphdr tcp;
};

struct Path {
    double jitter = 0, nextDraw = 0, lastArrival = 0;
};

using Frame = std::string;

constexpr int SITES = 3, FAR_BYTE = 4, HOST_BYTE = 5, FRAMES_A_TURN = 64;
constexpr double JITTER_LASTS_MS = 5, SHORTEST_SLEEP_MS = 0.1;

std::mt19937_64 dice;

double draw() { return std::uniform_real_distribution<double>()(dice); }

double nowMs() {
    return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Headers& headersOf(Frame& frame) { return *reinterpret_cast<Headers*>(frame.data()); }

// The bytes from..to of a run's data, as a frame of their own. The receiver checks only IP's checksum of such frames.
Frame slice(const Frame& run, size_t dataStart, size_t from, size_t to) {
    Frame frame = run.substr(0, dataStart) + run.substr(dataStart + from, to - from);
    Headers& headers = headersOf(frame);
    headers.tcp.seq = htonl(ntohl(headers.tcp.seq) + from);
    headers.tcp.fin &= dataStart + to == run.size();
    headers.ip.tot_len = htons(frame.size() - offsetof(Headers, ip));
    headers.ip.check = 0;
    uint32_t sum = 0;
    for (size_t at = offsetof(Headers, ip); at < offsetof(Headers, tcp); at += 2) {
        sum += uint8_t(frame[at]) << 8 | uint8_t(frame[at + 1]);
    }
    headers.ip.check = htons(0xffff - sum % 0xffff);
    return frame;
}

// Each segment of a run is lost by itself.
std::vector<Frame> survivors(Frame frame, double loss) {
    size_t segment = headersOf(frame).offload.segmentBytes;
    if (segment == 0) {
        return draw() < loss ? std::vector<Frame>() : std::vector<Frame>{std::move(frame)};
    }
    size_t dataStart = offsetof(Headers, tcp) + 4 * headersOf(frame).tcp.doff, length = frame.size() - dataStart, from = 0;
    std::vector<Frame> left;
    for (size_t at = 0; at < length; at += segment) {
        if (draw() < loss) {
            if (at > from) left.push_back(slice(frame, dataStart, from, at));
            from = at + segment;
        }
    }
    if (from < length) left.push_back(from == 0 ? std::move(frame) : slice(frame, dataStart, from, length));
    return left;
}

}  // namespace

int main(int, char** words) {
    pollfd tap{std::stoi(words[1]), POLLIN, 0};
    dice.seed(tap.fd);
    double loss = std::stod(words[2]), roundTrips[SITES] = {std::stod(words[3]), std::stod(words[4]), std::stod(words[5])};
    std::map<std::pair<int, int>, Path> paths;
    std::multimap<double, Frame> underWay;
    std::vector<char> buffer(1 << 17);
    for (;;) {
        for (; !underWay.empty() && underWay.begin()->first <= nowMs(); underWay.erase(underWay.begin())) {
            const Frame& due = underWay.begin()->second;
            if (write(tap.fd, due.data(), due.size()) < 0) return 1;
        }
        double sleepMs = underWay.empty() ? 100 : std::clamp(underWay.begin()->first - nowMs(), SHORTEST_SLEEP_MS, 100.0);
        timespec sleep{0, long(sleepMs * 1e6)};
        ppoll(&tap, 1, &sleep, nullptr);
        for (long taken = 0, size; taken < FRAMES_A_TURN && (size = read(tap.fd, buffer.data(), buffer.size())) > 0; taken++) {
            Frame frame(buffer.data(), size);
            if (frame.size() < sizeof(Headers)) continue;
            ethhdr& ethernet = headersOf(frame).ethernet;
            if (ethernet.h_dest[0] != 2 || ethernet.h_dest[FAR_BYTE] != 1) continue;
            std::swap(ethernet.h_dest[FAR_BYTE], ethernet.h_source[FAR_BYTE]);
            int from = ethernet.h_source[HOST_BYTE] - 1, to = ethernet.h_dest[HOST_BYTE] - 1;
            double roundTrip = roundTrips[((from + 1) % SITES == to % SITES ? from : to) % SITES], now = nowMs();
            Path& path = paths[{from, to}];
            if (now > path.nextDraw) {
                path.jitter = draw() * roundTrip / 10;
                path.nextDraw = now + JITTER_LASTS_MS;
            }
            path.lastArrival = std::max(path.lastArrival, now + roundTrip / 2 + path.jitter);
            for (Frame& left : survivors(std::move(frame), loss)) underWay.emplace(path.lastArrival, std::move(left));
        }
    }
}
