"""Finds small results inside the blobs that they share. It knows only the reference's bytes, and that a pack is results in a row."""
import collections, hashlib, pathlib

MOST_PACK_BYTES, KEY_BYTES = 1 << 20, 8


class Packs:
    def __init__(self) -> None:
        self.by_beginning: dict[bytes, dict[str, bytes]] = collections.defaultdict(dict)
        self.found: dict[str, set[str]] = {}

    def learn(self, folder: str, files: dict[str, str]) -> None:
        """Takes the reference's results of a job, before any cluster has run it."""
        for name, sha in files.items():
            if (path := pathlib.Path(folder, name)).stat().st_size < MOST_PACK_BYTES:
                content = path.read_bytes()
                self.by_beginning[content[:KEY_BYTES]][sha] = content

    def results_in(self, path: str) -> set[str]:
        """Returns the hashes of the results in an intact blob. It has none unless results make up all of it."""
        blob = pathlib.Path(path)
        if blob.name not in self.found:
            try:
                content = blob.read_bytes() if blob.stat().st_size <= MOST_PACK_BYTES else b""
            except OSError:
                return set()
            if hashlib.sha256(content).hexdigest() != blob.name:
                return set()
            self.found[blob.name] = self.split(content)
        return self.found[blob.name]

    def split(self, blob: bytes) -> set[str]:
        results, reached, waiting = set(), {0}, [0]
        while waiting:
            at = waiting.pop()
            for key in {blob[at:at + length] for length in range(KEY_BYTES + 1)}:
                for sha, content in list(self.by_beginning.get(key, {}).items()):
                    if blob.startswith(content, at):
                        results.add(sha)
                        if (end := at + len(content)) not in reached:
                            reached.add(end)
                            waiting.append(end)
        return results if len(blob) in reached else set()
