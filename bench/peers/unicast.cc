// Small acknowledged messages on ns-3's 802.11b, beside a station that broadcasts full frames. It runs in virtual time.
//
// Standard input has "x y to" for each boat: its position in ranges, and the station that it sends to. Shore is station
// 0, at the origin. The output is the share of messages lost, the 99th percentile in milliseconds of the time that the
// others took, and the share of shore's broadcasts that the first boat heard.

#include <algorithm>
#include <iostream>

#include "stations.h"

// With the IP and UDP headers.
constexpr int MESSAGE_BYTES = 228, BROADCAST_BYTES = 1500;
constexpr uint16_t MESSAGE = 1, BROADCAST = 2;
constexpr double SECONDS = 600;

std::vector<Ptr<WifiNetDevice>> stations;
std::map<uint64_t, Time> births;
std::vector<double> journeys;
double broadcasts = 0, heard = 0;

// ns-3 often decodes the first of two equally strong frames, by the gain of 802.11b's spreading code. The lab never
// does. This loses both, which leaves only the rules of access to compare.
struct EveryOverlapSpoils : ErrorModel {
    Ptr<UniformRandomVariable> dice = CreateObject<UniformRandomVariable>();
    Time noisyUntil;
    bool overlapped = false;
    double loss = 0;

    void Hear(WifiConstPsduMap frames, WifiTxVector mode, double) {
        overlapped = Simulator::Now() < noisyUntil;
        Time airtime = WifiPhy::CalculateTxDuration(frames, mode, WIFI_PHY_BAND_2_4GHZ);
        noisyUntil = std::max(noisyUntil, Simulator::Now() + airtime);
    }
    bool DoCorrupt(Ptr<Packet>) override { return overlapped || dice->GetValue() < loss; }
    void DoReset() override {}
};

void SpoilOverlapsAt(Ptr<WifiNetDevice> station, double loss) {
    auto errors = CreateObject<EveryOverlapSpoils>();
    errors->loss = loss;
    station->GetPhy()->SetPostReceptionErrorModel(errors);
    auto place = station->GetNode()->GetObject<MobilityModel>();
    for (auto sender : stations) {
        if (place->GetDistanceFrom(sender->GetNode()->GetObject<MobilityModel>()) <= RANGE_M) {
            auto hear = MakeCallback(&EveryOverlapSpoils::Hear, errors);
            sender->GetPhy()->TraceConnectWithoutContext("PhyTxPsduBegin", hear);
        }
    }
}

void SendMessages(int from, int to, Ptr<ExponentialRandomVariable> gap) {
    auto message = Create<Packet>(MESSAGE_BYTES);
    births[message->GetUid()] = Simulator::Now();
    stations[from]->Send(message, stations[to]->GetAddress(), MESSAGE);
    if (Simulator::Now() < Seconds(SECONDS)) {
        Simulator::Schedule(Seconds(gap->GetValue()), SendMessages, from, to, gap);
    }
}

void Broadcast() {
    broadcasts++;
    stations[0]->Send(Create<Packet>(BROADCAST_BYTES), stations[0]->GetBroadcast(), BROADCAST);
}

bool Receive(Ptr<NetDevice> station, Ptr<const Packet> frame, uint16_t kind, const Address&) {
    if (kind == MESSAGE) {
        journeys.push_back((Simulator::Now() - births.at(frame->GetUid())).GetSeconds() * 1e3);
    } else if (station == stations[1]) {
        heard++;
    }
    return true;
}

int main(int argc, char** argv) {
    double loss = 0.2, exponent = 0, rate = 1;
    int period = 1000000, frames = 0, spacing = 6800;
    bool strict = false;
    CommandLine line;
    line.AddValue("strict", "whether every overlap spoils both frames", strict);
    line.AddValue("loss", "share of frames that each receiver loses, collisions aside", loss);
    line.AddValue("exponent", "of the path loss; 0 for a sharp range", exponent);
    line.AddValue("rate", "messages a second from each boat", rate);
    line.AddValue("period", "microseconds from one spell of broadcasts to the next", period);
    line.AddValue("frames", "broadcasts in each spell", frames);
    line.AddValue("spacing", "microseconds from one broadcast of a spell to the next", spacing);
    line.Parse(argc, argv);
    // The lab's queue.
    Config::SetDefault("ns3::WifiMacQueue::MaxSize", StringValue("64p"));
    Config::SetDefault("ns3::WifiMacQueue::MaxDelay", TimeValue(Seconds(SECONDS)));

    auto channel = MakeChannel(exponent);
    stations.push_back(MakeStation(Vector(0, 0, 0), channel, loss));
    double x, y;
    for (int to; std::cin >> x >> y >> to;) {
        auto gap = CreateObjectWithAttributes<ExponentialRandomVariable>("Mean", DoubleValue(1 / rate));
        Simulator::Schedule(Seconds(gap->GetValue()), SendMessages, int(stations.size()), to, gap);
        stations.push_back(MakeStation(Vector(x * RANGE_M, y * RANGE_M, 0), channel, loss));
    }
    for (auto station : stations) {
        station->SetReceiveCallback(MakeCallback(Receive));
        if (strict) {
            SpoilOverlapsAt(station, loss);
        }
    }
    for (int64_t start = 0; start < SECONDS * 1e6; start += period) {
        for (int frame = 0; frame < frames; frame++) {
            Simulator::Schedule(MicroSeconds(start + frame * spacing), Broadcast);
        }
    }
    Simulator::Run();

    std::sort(journeys.begin(), journeys.end());
    std::cout << 1 - double(journeys.size()) / births.size() << ' ' << journeys.at(journeys.size() * 99 / 100) << ' '
              << heard / std::max(broadcasts, 1.0) << std::endl;
}
