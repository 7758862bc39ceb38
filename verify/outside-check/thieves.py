"""Captured boats, with all their own keys.

Each has a real daemon as its puppet, so it keeps up with the fleet and knows just what to offer. But it passes nothing
on honestly, and fills the rest of a tenth of its radio's time with one trick after another.
"""

import collections
import random
import struct
import time
from pathlib import Path

import wire

SHARE = 0.1
TRICK_LASTS = 8
# Every symbol that a thief makes up begins so.
TAINT = b"a thief made this"
REQUESTS = wire.WANT_RECORD, wire.ADVERT, wire.ASK, wire.GUESTS, wire.NEEDS


class Thief:
    def __init__(self, station, keys, relay, seed):
        identity = Path(station.folder, "identity")
        self.station, self.relay = station, relay
        self.dice = random.Random(f"{seed} {station.name}")
        self.keys, self.key = wire.Keys(keys), wire.signing_key(identity / "boat.key")
        self.licence = (identity / "licence").read_bytes()
        self.number = wire.take_varint(self.licence[1:])[0]
        # What it has overheard: (sender, body) lately and long ago, requests, records, and a symbol's place.
        self.recent, self.wishes = collections.deque(maxlen=16), collections.deque(maxlen=16)
        self.old, self.records, self.place = [], [], None
        self.trick, self.trick_ends, self.quiet_until = None, 0, 0

    def hear(self, datagram):
        if not (body := self.keys.open(datagram)):
            return
        self.recent.append((wire.sender_of(datagram), body))
        if self.dice.random() < 0.02:
            self.old.append(self.recent[-1])
        if wire.is_symbol(body):
            self.place = wire.place_of(body)
        messages = wire.messages_of(body)
        self.records += [record for record in wire.records_in(messages) if record not in self.records]
        self.wishes += [it for it in messages if wire.kind_of(it) in REQUESTS]

    def rewrite(self, to, datagram):
        """What goes on the air in place of the puppet's datagram."""
        if not (body := self.keys.open(datagram)):
            return
        if not wire.is_symbol(body):
            messages = filter(None, map(self.twist, wire.messages_of(body)))
            self.send(to, self.number, wire.body_of(*messages))
        elif self.trick != self.lie and time.monotonic() > self.quiet_until - 1:
            self.send_wrong(to, *wire.place_of(body))

    def twist(self, message):
        if message[0] == wire.GRADIENT_ADVERT:
            return bytes([wire.GRADIENT_ADVERT, 0]) + message[2:]
        if message[0] == wire.REPORTS:
            return self.spoil_others(message)
        if message[0] == wire.PIECE:
            return message[:-1] + bytes([message[-1] ^ 1])
        return None if message[0] in (wire.VOUCHER, wire.MISSING_LIST, wire.FLOODED_REPORT) else message

    def spoil_others(self, message):
        """Its own reports go on. The others' get its signature in place of theirs."""
        rest = wire.take_varint(wire.take_varint(message[1:])[1])[1]
        count, rest = wire.take_varint(rest[1:])
        for _ in range(count):
            report, rest = wire.take_string(rest[1:])
            message = message.replace(report, self.keys.sign(report[: -wire.SIGNATURE], self.key))
        return message

    def tick(self):
        now = time.monotonic()
        if now > self.trick_ends:
            tricks = [self.pollute, self.pollute, self.forge, self.replay, self.lie, self.beg, self.garble]
            self.trick, self.trick_ends = self.dice.choice(tricks), now + TRICK_LASTS
        if now > self.quiet_until and self.recent:
            self.trick()

    def pollute(self):
        """Just ahead of the symbols that it last heard."""
        if self.place:
            stream, chunk, number = self.place
            self.send_wrong(None, stream, chunk, (number + self.dice.randrange(1, 20)) % (1 << 16))

    def send_wrong(self, to, *place):
        data = TAINT + self.dice.randbytes(wire.SYMBOL_SIZE - len(TAINT))
        name = self.any_name()
        if self.dice.random() < 0.5:
            voucher = bytes([wire.VOUCHER, 1]) + wire.fingerprint(*place, data)
            self.send(
                to, self.number, wire.body_of(voucher, self.keys.proof([voucher], self.key, self.licence))
            )
        self.send(to, name, wire.symbol_body(*place, data))

    def forge(self):
        """A true record, changed to do harm, under its old signature or the thief's own."""
        if not self.records:
            return
        record = self.dice.choice(self.records)
        statement, signature = record[: -wire.SIGNATURE], record[-wire.SIGNATURE :]
        if record[0] in (*wire.STAGES, wire.ROLLBACK):
            # A stage has a manifest's name before its version and epoch. A rollback has those two alone.
            manifest = statement[1:33] if record[0] in wire.STAGES else bytes(32)
            version, rest = wire.take_varint(statement[33:] if record[0] in wire.STAGES else statement[1:])
            number = wire.varint(version) + rest[:1]
            for_all = bytes([wire.PLAIN_STAGE]) + manifest + number + struct.pack("<d", 100) + b"\0\1\1\0"
            statement = self.dice.choice([for_all, bytes([wire.ROLLBACK]) + number])
        else:
            statement = statement[:1] + bytes([statement[1] ^ 64]) + statement[2:]
        forged = self.dice.choice([statement + signature, self.keys.sign(statement, self.key)])
        tag = self.keys.tag(forged)
        inventory = bytes([wire.INVENTORY, 1]) + tag
        self.send(None, self.any_name(), wire.body_of(inventory, wire.piece(tag, forged)))

    def replay(self):
        if self.old:
            self.send(None, *self.dice.choice(self.old))

    def lie(self):
        """It knows of records that do not exist. Meanwhile the puppet's offers lead to nothing."""
        hello = bytes([wire.HELLO]) + self.dice.randbytes(8)
        inventory = bytes([wire.INVENTORY, 60]) + self.dice.randbytes(8 * 60)
        self.send(None, self.any_name(), wire.body_of(hello, inventory))

    def beg(self):
        if self.wishes:
            self.say(self.any_name(), wire.body_of(self.dice.choice(self.wishes)))

    def garble(self):
        name, body = self.dice.choice(self.recent)
        body = bytearray(body)
        for _ in range(self.dice.randrange(1, 4)):
            body[self.dice.randrange(min(len(body), 64))] = self.dice.choice(
                [0, 1, 127, 255, *self.dice.randbytes(2)]
            )
        self.say(self.dice.choice([name, self.any_name()]), bytes(body))

    def say(self, name, body):
        """A wary fleet heeds only signed talk. So it signs, and repeats under its own name what it says under another."""
        try:
            messages = [it for it in wire.messages_of(body) if it[0] != wire.PROOF]
        except (IndexError, StopIteration):
            messages = []
        talk = [it for it in messages if it[0] == wire.TRANSFER]
        if talk and self.relay.air.radio == "channel":
            body = wire.body_of(*messages, self.keys.proof(talk, self.key, self.licence))
            if name != self.number:
                self.send(None, self.number, body)
        self.send(None, name, body)

    def any_name(self):
        """Its own, a neighbour's, or one that is made up."""
        neighbour = self.dice.choice(self.recent)[0] if self.recent else self.number
        return self.dice.choice([self.number, self.number, neighbour, self.dice.randrange(1 << 16)])

    def send(self, to, name, body):
        datagram = self.keys.seal(name, self.dice.randbytes(4), body)
        airtime = self.relay.carry(self.station.name, to, datagram)
        self.quiet_until = max(self.quiet_until, time.monotonic()) + airtime / SHARE
