// ns-3's 802.11b at 2 Mbps, ad hoc and in real time, between the tap devices port0, port1 and so on.
//
// Standard input has "x y" for each station, in ranges. All that is not set here is ns-3's default: a queue of 500
// frames that drops them after 500 ms, EIFS after a spoilt frame, and no delay beyond the air's.
// Once the taps are open, it prints a line each second: how late it was, in microseconds, at each of its checks.

#include <iostream>

#include "ns3/tap-bridge-module.h"
#include "stations.h"

constexpr int CHECKS_A_SECOND = 100;

void CheckTheTime(int count) {
    auto simulator = DynamicCast<RealtimeSimulatorImpl>(Simulator::GetImplementation());
    std::cout << (simulator->RealtimeNow() - Simulator::Now()).GetMicroSeconds() << ' ';
    if (count % CHECKS_A_SECOND == 0) {
        std::cout << std::endl;
    }
    Simulator::Schedule(Seconds(1.0 / CHECKS_A_SECOND), CheckTheTime, count + 1);
}

int main(int argc, char** argv) {
    double loss = 0, exponent = 0;
    CommandLine line;
    line.AddValue("loss", "share of frames that each receiver loses, collisions aside", loss);
    line.AddValue("exponent", "of the path loss; 0 for a sharp range", exponent);
    line.Parse(argc, argv);
    GlobalValue::Bind("SimulatorImplementationType", StringValue("ns3::RealtimeSimulatorImpl"));

    auto channel = MakeChannel(exponent);
    TapBridgeHelper taps;
    taps.SetAttribute("Mode", StringValue("UseLocal"));
    double x, y;
    for (int station = 0; std::cin >> x >> y; station++) {
        auto device = MakeStation(Vector(x * RANGE_M, y * RANGE_M, 0), channel, loss);
        taps.SetAttribute("DeviceName", StringValue("port" + std::to_string(station)));
        taps.Install(device->GetNode(), device);
    }
    Simulator::Schedule(Seconds(1), CheckTheTime, 0);
    Simulator::Run();
}
