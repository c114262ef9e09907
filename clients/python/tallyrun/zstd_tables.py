"""The bit streams and tables of zstd, by chapter 4 of RFC 8878. Whatever breaks its rules raises ValueError."""

from typing import Sequence

# By state: its symbol, how many bits lead on from it, and what is added to them.
FseTable = list[tuple[int, int, int]]
# The length of the code with which a stream's next bits begin.
HuffmanTable = list[int]

_HUFFMAN_BITS_MAX = 11


def require(condition: object) -> None:
    if not condition:
        raise ValueError("the frame breaks the rules of RFC 8878")


class Forward:
    """Reads from the lowest bit of the first byte on."""

    def __init__(self, content: bytes) -> None:
        self._content, self._at = content, 0

    def bits(self, count: int) -> int:
        first, self._at = self._at, self._at + count
        require(self._at <= 8 * len(self._content))
        return int.from_bytes(self._content[first // 8:self._at // 8 + 1], "little") >> first % 8 & (1 << count) - 1

    def take(self, size: int) -> bytes:
        """From the next whole byte on."""
        first = (self._at + 7) // 8
        self._at = 8 * (first + size)
        require(first + size <= len(self._content))
        return self._content[first:first + size]

    def rest(self) -> bytes:
        return self.take(len(self._content) - (self._at + 7) // 8)


def backward(stream: bytes) -> str:
    """Its bits as digits, in the order of reading."""
    require(stream and stream[-1])
    return f"{int.from_bytes(stream, 'little'):b}"[1:]


def fse_table(counts: Sequence[int]) -> FseTable:
    size = sum(abs(count) for count in counts)
    rare = [symbol for symbol, count in enumerate(counts) if count < 0]
    symbols = [0] * (size - len(rare)) + rare[::-1]
    steps = (index * (size // 2 + size // 8 + 3) % size for index in range(size))
    places = (place for place in steps if place < size - len(rare))
    for symbol, count in enumerate(counts):
        for _ in range(count):
            symbols[next(places)] = symbol
    table, ranks = [], [abs(count) for count in counts]
    for symbol in symbols:
        bits = size.bit_length() - ranks[symbol].bit_length()
        table.append((symbol, bits, (ranks[symbol] << bits) - size))
        ranks[symbol] += 1
    return table


def read_fse_table(source: Forward, accuracy_max: int, symbols_max: int) -> FseTable:
    accuracy = source.bits(4) + 5
    require(accuracy <= accuracy_max)
    counts: list[int] = []
    left = 1 << accuracy
    while left > 0:
        bits = (left + 1).bit_length() - 1
        short_values = (2 << bits) - left - 2
        value = source.bits(bits)
        if value >= short_values and source.bits(1):
            value += (1 << bits) - short_values
        counts.append(value - 1)
        left -= abs(value - 1)
        zeros = 3 if value == 1 else 0
        while zeros == 3:
            zeros = source.bits(2)
            counts += [0] * zeros
        require(len(counts) <= symbols_max)
    source.take(0)
    return fse_table(counts)


def read_huffman_table(source: Forward) -> HuffmanTable:
    header = source.bits(8)
    if header < 128:
        weights = _read_compressed_weights(Forward(source.take(header)))
    else:
        weights = [half for byte in source.take((header - 126) // 2) for half in divmod(byte, 16)][:header - 127]
    total = sum(1 << weight >> 1 for weight in weights)
    longest = total.bit_length()
    last = (1 << longest) - total
    require(len(weights) < 256 and 0 < longest <= _HUFFMAN_BITS_MAX and last & last - 1 == 0)
    table = []
    for weight in sorted([*weights, last.bit_length()]):
        table += [longest + 1 - weight] * (1 << weight >> 1)
    return table


def _read_compressed_weights(source: Forward) -> list[int]:
    """Two states take turns, until the bits run out."""
    table = read_fse_table(source, 6, _HUFFMAN_BITS_MAX + 1)
    digits, accuracy = backward(source.rest()), len(table).bit_length() - 1
    require(len(digits) >= 2 * accuracy)
    state, other = divmod(int(digits[:2 * accuracy], 2), len(table))
    weights, at = [], 2 * accuracy
    while True:
        weight, bits, base = table[state]
        weights.append(weight)
        if at + bits > len(digits) or len(weights) > 255:
            return [*weights, table[other][0]]
        state, other = other, base + int("0" + digits[at:at + bits], 2)
        at += bits
