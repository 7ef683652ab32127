"""Finds the small results that lie in packs, since no file has the hash of one of those.

A disk's index only says where to look. A result counts as being in a pack once those bytes of the pack have been hashed.
"""
import contextlib
import hashlib
import io
import pathlib
import re
from collections.abc import Iterator

# The start of a page of results, up to the hash of its first blob. ResultPage and RecordCodec draw the layout.
PAGE = re.compile(rb"\x02\x0e(?:[\x02-\x7e]|[\x80-\xff][\x01\x02])(?:[\x01-\x7f]|\x80\x01)\x01[\x02\x06\x0a\x0e]\x40[0-9a-f]{64}")
SAME_PACK, NEXT_PACK, ONE_BLOB = 0, 1, 2
HAS_SIZE, HAS_HOLDERS = 4, 8


def unsigned(source: io.BytesIO) -> int:
    value, shift = 0, 0
    while (byte := source.read(1)[0]) >= 0x80:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
    return value | byte << shift


def signed(source: io.BytesIO) -> int:
    folded = unsigned(source)
    return folded >> 1 ^ -(folded & 1)


def blob_at(source: io.BytesIO) -> str:
    _, fields = unsigned(source), unsigned(source)
    sha = source.read(unsigned(source)).decode()
    if fields & HAS_SIZE:
        signed(source)
    for _ in range(2 * unsigned(source) if fields & HAS_HOLDERS else 0):
        unsigned(source)
    return sha


def slices_in_page(source: io.BytesIO) -> Iterator[tuple[str, int, int]]:
    results = signed(source)
    blobs = [blob_at(source) for _ in range(unsigned(source))]
    unsigned(source)
    taken, end = 0, 0
    for _ in range(results):
        unsigned(source)
        source.read(unsigned(source))
        kind = unsigned(source)
        taken += kind if kind < ONE_BLOB else kind - 1
        if kind < ONE_BLOB:
            start = signed(source) + (end if kind == SAME_PACK else 0)
            end = start + unsigned(source)
            yield blobs[taken - 1], start, end
        if kind != ONE_BLOB:
            source.read(unsigned(source))


class Packs:
    """What each pack is known to hold, from every disk that has been looked at."""

    def __init__(self) -> None:
        self.results: dict[str, set[str]] = {}
        self.hashed: set[tuple[str, int, int]] = set()

    def learn(self, folders: list[str]) -> None:
        listed: dict[str, set[tuple[int, int]]] = {}
        for folder in folders:
            with contextlib.suppress(OSError):
                index = pathlib.Path(folder, "index").read_bytes()
                source = io.BytesIO(index)
                for page in PAGE.finditer(index):
                    source.seek(page.start() + 2)
                    with contextlib.suppress(IndexError, OverflowError, UnicodeDecodeError):  # The index may be damaged.
                        for pack, start, end in slices_in_page(source):
                            if (pack, start, end) not in self.hashed:
                                listed.setdefault(pack, set()).add((start, end))
        for pack, places in listed.items():
            for folder in folders:
                with contextlib.suppress(OSError):
                    content = pathlib.Path(folder, "blobs/copies", pack).read_bytes()
                    if hashlib.sha256(content).hexdigest() == pack:
                        found = (hashlib.sha256(content[start:end]).hexdigest() for start, end in places)
                        self.results.setdefault(pack, set()).update(found)
                        self.hashed.update((pack, start, end) for start, end in places)
                        break

    def held_in(self, blobs: set[str]) -> set[str]:
        """Adds to some blobs the results that lie in them."""
        return blobs.union(*(self.results.get(blob, ()) for blob in blobs))

    def files_with(self, results: set[str]) -> set[str]:
        """Adds to some results the packs that they lie in."""
        return results | {pack for pack, inside in list(self.results.items()) if inside & results}
