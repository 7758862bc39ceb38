# Wrong symbols

One wrong symbol spoils a whole chunk, and the hash says only that something was wrong. Three polluters among bay's 100
boats (9 MB) kept the last boat from finishing in 15 minutes on `channel`, where 197 s is usual. On `links` it took 274 s
for 87.

`links` used to shun a chunk's provider for 20 s. That blames the wrong boat: any member of the fleet can send under any
name, and the lab's polluter does.

| Option | Why not |
|---|---|
| A proof or a signature in every frame | 4.5 to 13% of the air, in peace too. |
| Decode again without each sender in turn | The wrong symbols bear the honest sender's name. |
| Distrust a number heard twice, or off its slot | A fifth of the true symbols are lost, so a fifth of the false ones have no twin. One is enough. |
| Ask a holder for hashes afterwards | The polluter can answer too. Every listener holds a different set, and each chunk waits a round. |
| The publisher signs a list of every symbol's hash | Sound, and needs no blame. But a list covers the whole code, eight times the chunk, and every manifest grows. |
| **Senders sign for their symbols, once asked** | Chosen. |

None of the others was built. A boat whose chunk fails says that it is wary. Its neighbours then send a signed list of
fingerprints with every 36 symbols, 2.7% more frames, and it keeps nothing else. A list covers the symbols *ahead* as
well as behind, so nearly every symbol is judged as it arrives, and neither transfer had to learn of symbols on probation.
Blends need nothing special: the fingerprint is of the symbol as sent.

Boats have no roster, so a bare signature would let a polluter make a key for each lie. Hence the licence, which the root
signs at enrolment and which travels in each voucher.

A polluter can still vouch for wrong symbols, and a failed chunk may have several signers. The one with most failures
loses its symbols and is banned; the others' symbols stay. On bay `links`, the three polluters drew 146 bans, of up to 10
minutes. Honest boats drew 4, each of 3 s. The same runs now take 329 s on `channel` and 90 s on `links`.

[Later](41-noise.md), two symbols in one place came to raise the alarm before a chunk is lost, and guilt came to be proved by elimination.

What is left: a ban is not passed on, or told to shore.
