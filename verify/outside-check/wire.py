"""As much of docs/internals/wire.md as it takes to listen in, and to speak as a captured boat."""

from functools import cached_property

from blake3 import blake3
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

MAX_DATAGRAM, HEADER, TAG, SYMBOL_SIZE, SIGNATURE = 1472, 7, 16, 1436, 64
PROBE, FOUNDING_KEY = 0, 1
# Kinds of body, besides that of messages.
SYMBOL, FLOOR_SYMBOL = 0, 2
# Kinds of message.
HELLO, INVENTORY, WANT_RECORD, PIECE, TRANSFER, GRADIENT_ADVERT, REPORTS = range(7)
CHAIN, VOUCHER, MISSING_LIST, FLOODED_REPORT, INSTALLED, PROOF = 8, 10, 12, 13, 14, 18
INSTALLED_ON_TRACKS, SUMMARY, OLDER_INVENTORY, ROLLBACK_HASH = range(23, 27)
# Kinds of Transfer message, each with its protocol.
ADVERT, ASK, GUESTS, NEEDS = (1, 0), (1, 1), (2, 10), (3, 0)
GOSSIP = {HELLO, INVENTORY, WANT_RECORD, PIECE, CHAIN, INSTALLED}
GOSSIP |= {INSTALLED_ON_TRACKS, SUMMARY, OLDER_INVENTORY, ROLLBACK_HASH}
# Kinds of signed statement.
MANIFEST, PLAIN_STAGE, ROLLBACK, AMENDMENT, TALK, STAGE = 3, 4, 5, 16, 21, 24
UNIQUE_CHARTER = 70
STAGES = PLAIN_STAGE, STAGE


def secret(path):
    return bytes.fromhex(path.read_text().split()[1])


def signing_key(path):
    return Ed25519PrivateKey.from_private_bytes(secret(path))


class Keys:
    """What every boat of the fleet in this folder knows: the founding frame key, and the fleet's name."""

    def __init__(self, folder):
        self.folder, self.cipher = folder, AESGCMSIV(secret(folder / "frame.key"))

    @cached_property
    def fleet(self) -> bytes:
        """The charter begins with its kind, the fleet's random number and the first root key."""
        charter = (self.folder / "factory/charter.a").read_bytes()
        return blake3(charter[1:65] if charter[0] == UNIQUE_CHARTER else charter[1:33]).digest()

    def open(self, datagram):
        """The body, or None if it is not sealed under the founding key."""
        try:
            return self.cipher.decrypt(datagram[:HEADER] + bytes(5), datagram[HEADER:], None)
        except (InvalidTag, ValueError):
            return None

    def seal(self, sender, sequence, body):
        header = bytes([FOUNDING_KEY]) + sender.to_bytes(2, "little") + sequence
        return header + self.cipher.encrypt(header + bytes(5), body, None)

    def name(self, statement):
        return blake3(b"driftnet statement 1" + self.fleet + statement).digest()

    def sign(self, statement, key):
        return statement + key.sign(self.name(statement))

    def proof(self, talk: list[bytes], key: Ed25519PrivateKey, licence: bytes, serial: int = 0) -> bytes:
        """The message that shows who made these vouchers or Transfer messages."""
        statement = bytes([TALK]) + blake3(varint(serial) + varint(len(talk)) + b"".join(talk)).digest()
        return bytes([PROOF]) + varint(serial) + string(licence) + string(key.sign(self.name(statement)))

    def is_signed(self, record, key):
        try:
            key.public_key().verify(record[-SIGNATURE:], self.name(record[:-SIGNATURE]))
            return True
        except InvalidSignature:
            return False

    def tag(self, record):
        return self.name(record[:-SIGNATURE])[:8][::-1]


def sender_of(datagram):
    return int.from_bytes(datagram[1:3], "little")


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def take_varint(data):
    last = next(at for at, byte in enumerate(data) if byte < 128)
    return sum((byte & 127) << 7 * at for at, byte in enumerate(data[: last + 1])), data[last + 1 :]


def string(data):
    return varint(len(data)) + data


def take_string(data):
    length, data = take_varint(data)
    return data[:length], data[length:]


def is_symbol(body):
    return body[0] in (SYMBOL, FLOOR_SYMBOL)


def place_of(body):
    """A symbol's stream, chunk and number."""
    return tuple(int.from_bytes(body[start:end], "little") for start, end in ((1, 5), (5, 7), (7, 9)))


def symbol_body(stream, chunk, number, data):
    return (
        b"\0"
        + stream.to_bytes(4, "little")
        + chunk.to_bytes(2, "little")
        + number.to_bytes(2, "little")
        + data
    )


def fingerprint(stream, chunk, number, data):
    """Of a symbol that is not XOR-coded."""
    return blake3(varint(stream) + varint(chunk) + varint(number) + b"\0" + data).digest(8)


def messages_of(body):
    """Each begins with its kind."""
    messages, rest = [], b"" if is_symbol(body) else body[1:]
    while rest:
        message, rest = take_string(rest)
        messages.append(message)
    return messages


def kind_of(message):
    return (message[1], take_string(message[2:])[0][0]) if message[0] == TRANSFER else message[0]


def body_of(*messages):
    return b"\1" + b"".join(map(string, messages))


def records_in(messages):
    """Those that fit in one piece."""
    return [take_string(it[11:])[0] for it in messages if it[0] == PIECE and it[9:11] == b"\0\1"]


def piece(tag, record):
    return bytes([PIECE]) + tag + b"\0\1" + string(record)
