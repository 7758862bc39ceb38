"""Opens every datagram that an honest station sends, and puts on record what matters of it."""

import collections

import wire
from thieves import TAINT

SIGNERS = {wire.MANIFEST: "release", wire.AMENDMENT: "root"}
SIGNERS |= dict.fromkeys([*wire.STAGES, wire.ROLLBACK], "rollout")


class Tap:
    def __init__(self, record, folder):
        """`record` notes an event, and `folder` holds the fleet's keys."""
        self.record, self.folder, self.keys = record, folder, wire.Keys(folder)
        # A hash of the first symbol that was sent for each place and XOR set, and the records found to be signed.
        self.symbols, self.signed = {}, set()
        self.noted_in, self.sent_at = {}, None
        self.counts = collections.Counter()

    def hear(self, sender, datagram, sent_at):
        self.sent_at = sent_at
        if len(datagram) > wire.MAX_DATAGRAM:
            self.note(sender, "sent_wrong", thing="a datagram that is too long")
        if datagram[0] == wire.PROBE:
            self.counts["probes"] += 1
        elif datagram[0] != wire.FOUNDING_KEY:
            self.counts["under a newer key"] += 1
        elif not (body := self.keys.open(datagram)):
            self.note(sender, "sent_wrong", thing="a datagram that is not sealed")
        elif wire.is_symbol(body):
            self.symbol(sender, body)
        else:
            self.messages(sender, wire.messages_of(body))

    def symbol(self, sender, body):
        place, data = body[1 : -wire.SYMBOL_SIZE], body[-wire.SYMBOL_SIZE :]
        self.counts["symbols seen before" if place in self.symbols else "new symbols"] += 1
        if data.startswith(TAINT) or self.symbols.setdefault(place, hash(data)) != hash(data):
            self.note(sender, "sent_wrong", thing=f"a wrong symbol for {wire.place_of(body)}")
        self.note(sender, "sent", stream=wire.place_of(body)[0])

    def messages(self, sender, messages):
        if others := {message[0] for message in messages} - wire.GOSSIP:
            self.note(sender, "sent", stream=None, message=min(others))
        for record in wire.records_in(messages):
            self.counts["records"] += 1
            if not self.is_signed(record):
                self.note(sender, "sent_wrong", thing=f"a record that the fleet did not sign: {record.hex()}")

    def is_signed(self, record):
        files = self.folder.glob(f"{SIGNERS.get(record[0])}*.key")
        if record in self.signed or any(self.keys.is_signed(record, wire.signing_key(it)) for it in files):
            self.signed.add(record)
        return record in self.signed

    def note(self, sender, what, **fields):
        """It is dated as the datagram is. The same thing is noted once a second at most."""
        same, second = (sender, what, *fields.values()), int(self.sent_at)
        if self.noted_in.get(same) != second:
            self.noted_in[same] = second
            self.record(what, at=sender, t=self.sent_at, **fields)
