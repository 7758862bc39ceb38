params! {
    lag=1.1,0.12; lagn=0.0,0.12; imp=0.5,0.1; impn=0.0,0.1; crowd=0.5,0.15; height=0.0,0.1; feeders=0.0,0.12; volw=0.0,0.4; vols=12.0,3.0;
    fwd=0.0,0.25; back=0.0,0.3; tidy=2.0,0.4; simp=0.0,0.2; phase=0.0,0.25; phasen=0.0,0.5; phasel=0.0,0.5; won1=0.0,0.3; won2=0.0,0.3; won3=0.0,0.3; got1=0.0,0.3; swins=0.0,0.8; learn=0.1,0.02;
    gain=0.69,0.25; share=-1.6,0.4; xor=1.39,0.4; rebid=0.0,0.2; stale=0.0,0.15; last=2.0,1.0; partlack=1.0,0.2; finish=0.0,0.05; topup=0.0,15.0; fillup=0.0,0.0;
    dels=24.0,0.0; level=0.0,0.0; parents=3.0,0.0; inc=2.0,0.0; lone=2.0,0.0;
    margin=48.5,5.0; steps=12.0,1.5; first=6.8,0.9; second=1.5,0.3; step=1.5,0.2; taper=0.0,0.04;
    q0=36.0,5.0; bidder=1.0,0.2; unchanged=1.0,0.15; own=1.5,0.3; ownclash=3.0,0.5; hold=1.0,0.25; echo=4.0,0.8; echooff=1.0,0.2; warn=0.5,0.2; clash=3.0,0.5; clash2=3.0,0.6; clashimp=0.0,0.2; clashfor=12.0,1.0; cap=1000.0,4.0; needs=22.0,4.0; chat=0.0,1.5; most=3.0,0.4; news=3.0,0.6; repeat=8.0,1.5;
    offfor=12.0,1.0; fallen=1.0,0.0; twohop=1.0,0.0; geo=0.0,0.0; mute=0.0,0.0; voicep=2.0,0.4; loud=5.0,1.2; quiet=1.0,0.15; sticky=4.0,1.5; same=3.0,3.0; imp0=1.0,0.3; impat=2.0,0.2; sorted=3.0,0.5; lastclaim=0.0,0.7;
    bytes=60.0,0.0; onbytes=15.0,0.0; offbytes=9.0,0.0;
    hellos=0.0,0.0; ideal=0.0,0.0; sense=1.0,0.0; limit=0.0,0.05; physical=0.0,0.0; burst=0.0,0.0; spread=0.0,0.0;
}
