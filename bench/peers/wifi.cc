// ns-3's 802.11b at 2 Mbps, ad hoc and in real time, between the tap devices port0, port1 and so on.
//
// Standard input has "x y" for each station, in ranges. All that is not set here is ns-3's default: a queue of 500
// frames that drops them after 500 ms, EIFS after a spoilt frame, and no delay beyond the air's.
// Once the taps are open, it prints a line each second: how late it was, in microseconds, at each of its checks.

#include <iostream>

#include "ns3/core-module.h"
#include "ns3/mobility-module.h"
#include "ns3/network-module.h"
#include "ns3/propagation-module.h"
#include "ns3/tap-bridge-module.h"
#include "ns3/wifi-module.h"

using namespace ns3;

constexpr double RANGE_M = 100;
constexpr int CHECKS_A_SECOND = 100;
// ns-3's defaults: what a station sends, and the weakest frame that it locks on to.
constexpr double SENT_DBM = 16.0206, WEAKEST_DBM = -82;

// With an exponent, power falls with distance. A near sender then drowns a far one, and senders out of range add
// noise. Without, every station in range is heard equally well and the rest not at all.
Ptr<YansWifiChannel> MakeChannel(double exponent) {
    YansWifiChannelHelper channel;
    channel.SetPropagationDelay("ns3::ConstantSpeedPropagationDelayModel");
    if (exponent > 0) {
        double lossAtOneMetre = SENT_DBM - WEAKEST_DBM - 10 * exponent * std::log10(RANGE_M);
        channel.AddPropagationLoss("ns3::LogDistancePropagationLossModel", "Exponent", DoubleValue(exponent),
                                   "ReferenceLoss", DoubleValue(lossAtOneMetre));
    } else {
        channel.AddPropagationLoss("ns3::RangePropagationLossModel", "MaxRange", DoubleValue(RANGE_M));
    }
    return channel.Create();
}

Ptr<WifiNetDevice> MakeStation(Vector place, Ptr<YansWifiChannel> channel, double loss) {
    auto node = CreateObject<Node>();
    node->AggregateObject(CreateObject<ConstantPositionMobilityModel>());
    node->GetObject<MobilityModel>()->SetPosition(place);

    WifiHelper wifi;
    wifi.SetStandard(WIFI_STANDARD_80211b);
    StringValue rate("DsssRate2Mbps");
    wifi.SetRemoteStationManager("ns3::ConstantRateWifiManager", "DataMode", rate, "NonUnicastMode", rate);
    YansWifiPhyHelper phy;
    phy.SetChannel(channel);
    WifiMacHelper mac;
    mac.SetType("ns3::AdhocWifiMac");
    auto device = DynamicCast<WifiNetDevice>(wifi.Install(phy, mac, node).Get(0));

    device->GetPhy()->SetPostReceptionErrorModel(CreateObjectWithAttributes<RateErrorModel>(
        "ErrorRate", DoubleValue(loss), "ErrorUnit", StringValue("ERROR_UNIT_PACKET")));
    return device;
}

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
