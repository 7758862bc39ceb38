// Stations on ns-3's 802.11b at 2 Mbps, ad hoc.

#pragma once

#include "ns3/core-module.h"
#include "ns3/mobility-module.h"
#include "ns3/network-module.h"
#include "ns3/propagation-module.h"
#include "ns3/wifi-module.h"

using namespace ns3;

constexpr double RANGE_M = 100;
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
