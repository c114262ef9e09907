"""Holds a zstd frame to those rules of RFC 8878 that some releases of zstd check, and others do not.

Otherwise one damaged frame could give two members different records. clients/cpp/zstd_frame.cpp is the twin.
"""

from typing import NamedTuple

from .zstd_tables import Forward, FseTable, HuffmanTable, backward, fse_table
from .zstd_tables import read_fse_table, read_huffman_table, require


class _Code(NamedTuple):
    extra_bits: list[int]  # by symbol
    accuracy_max: int
    predefined: FseTable


_LITERAL_LENGTH = _Code(
    [0] * 16 + [1, 1, 1, 1, 2, 2, 3, 3, 4, *range(6, 17)],
    9,
    fse_table([4, 3] + [2] * 11 + [1] * 3 + [2] * 9 + [3, 2] + [1] * 5 + [-1] * 4),
)
_OFFSET = _Code(list(range(32)), 8, fse_table([1] * 6 + [2] * 3 + [1] * 15 + [-1] * 5))
_MATCH_LENGTH = _Code(
    [0] * 32 + [1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, *range(7, 17)], 9, fse_table([1, 4, 3] + [2] * 6 + [1] * 37 + [-1] * 7)
)
_CODES = (_LITERAL_LENGTH, _OFFSET, _MATCH_LENGTH)
_SHORTEST_MATCH = [3 + sum(1 << bits for bits in _MATCH_LENGTH.extra_bits[:symbol]) for symbol in range(53)]
# Of blocks, literals and tables. The first kind of table is the predefined one.
_RAW, _RUN, _COMPRESSED, _AS_BEFORE = range(4)


def check_frame(frame: bytes, content_size: int) -> None:
    """Raises ValueError. For a frame that zstd has taken."""
    source = Forward(frame)
    source.take(4)
    dictionary, has_checksum, _, is_one_segment, size_field = map(source.bits, (2, 1, 2, 1, 2))
    window = content_size if is_one_segment else (8 + source.bits(3)) << 7 + source.bits(5)
    source.take((1 << dictionary >> 1) + (1 << size_field if size_field else is_one_segment))
    blocks, block_bytes_max, is_last = _Blocks(), min(window, 128 << 10), 0
    while not is_last:
        is_last, kind, size = map(source.bits, (1, 2, 21))
        require(size <= block_bytes_max)
        content = source.take(1 if kind == _RUN else size)
        require(kind != _COMPRESSED or blocks.measure(Forward(content)) <= block_bytes_max)
    require(len(source.rest()) == 4 * has_checksum)


class _Blocks:
    """What one compressed block leaves to the next."""

    def __init__(self) -> None:
        self._huffman: HuffmanTable = []
        self._tables: list[FseTable] = [[], [], []]
        self._offsets = [1, 4, 8]

    def measure(self, block: Forward) -> int:
        literals = self._count_literals(block)
        count = block.bits(8)
        if count == 0:
            require(not block.rest())
            return literals
        if count >= 128:
            count = block.bits(16) + 0x7F00 if count == 255 else (count - 128 << 8) + block.bits(8)
        reserved, *kinds = map(block.bits, (2, 2, 2, 2))
        require(count and not reserved)
        self._tables = [_read_table(block, *each) for each in zip(reversed(kinds), _CODES, self._tables)]
        return literals + self._measure_matches(backward(block.rest()), count)

    def _count_literals(self, block: Forward) -> int:
        kind = block.bits(2)
        if kind < _COMPRESSED:
            count = block.bits(12 + 8 * block.bits(1) if block.bits(1) else 5)
            block.take(1 if kind == _RUN else count)
            return count
        layout = block.bits(2)
        width = (10, 10, 14, 18)[layout]
        count, section = block.bits(width), Forward(block.take(block.bits(width)))
        if kind == _COMPRESSED:
            self._huffman = read_huffman_table(section)
        require(self._huffman and count >= (6 if layout else 1))
        sizes, quarter = [section.bits(16) for _ in range(3 if layout else 0)], (count + 3) // 4
        for size in sizes:
            self._check_literals(backward(section.take(size)), quarter)
        self._check_literals(backward(section.rest()), count - len(sizes) * quarter)
        return count

    def _check_literals(self, digits: str, count: int) -> None:
        lengths, longest = self._huffman, len(self._huffman).bit_length() - 1
        at, padded = 0, digits + "0" * longest * count
        for _ in range(count):
            at += lengths[int(padded[at:at + longest], 2)]
        require(at == len(digits))

    def _measure_matches(self, digits: str, count: int) -> int:
        """The bits of a sequence's three states are read at once, and then those of its three values."""
        literal_table, offset_table, match_table = self._tables
        literal_bits, offset_bits, match_bits = (len(table).bit_length() - 1 for table in self._tables)
        at = total = literal_base = offset_base = match_base = 0
        # Only the first sequence has its offset's state before its match's.
        offset_shift, match_shift = match_bits, 0
        for _ in range(count):
            middle = at + literal_bits + offset_bits + match_bits
            steps = int("0" + digits[at:middle], 2)
            literal, literal_bits, literal_base = literal_table[literal_base + (steps >> offset_bits + match_bits)]
            offset, offset_bits, offset_base = offset_table[offset_base + (steps >> offset_shift) % (1 << offset_bits)]
            match, match_bits, match_base = match_table[match_base + (steps >> match_shift) % (1 << match_bits)]
            offset_shift, match_shift = 0, offset_bits
            extra_bits = _MATCH_LENGTH.extra_bits[match]
            at = middle + offset + extra_bits
            further, longer = divmod(int("0" + digits[middle:at], 2), 1 << extra_bits)
            at += _LITERAL_LENGTH.extra_bits[literal]
            total += _SHORTEST_MATCH[match] + longer
            self._follow_offset((1 << offset) + further, literal > 0)
        require(at == len(digits))
        return total

    def _follow_offset(self, value: int, has_literals: bool) -> None:
        recent = self._offsets
        if value > 3 or value - has_literals == 3:
            recent[2] = value - 3 or recent[0] - 1
            require(recent[2])
        recent.insert(0, recent.pop(min(value - has_literals, 2)))


def _read_table(block: Forward, kind: int, code: _Code, before: FseTable) -> FseTable:
    if kind == _RUN:
        symbol = block.bits(8)
        require(symbol < len(code.extra_bits))
        return [(symbol, 0, 0)]
    if kind == _COMPRESSED:
        return read_fse_table(block, code.accuracy_max, len(code.extra_bits))
    require(kind != _AS_BEFORE or before)
    return code.predefined if kind == _RAW else before
