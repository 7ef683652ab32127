"""Has pyarrow and DuckDB write the tests' files, or read what the tests wrote. It needs both packages, pandas and Polars.

    python peers.py write    writes files/*.parquet, which PeersFilesTest reads
    python peers.py check    reads ../../target/written, which WrittenBytesTest leaves

Sample.java has the same rows.
"""

# mypy: disable-error-code="import-not-found,import-untyped"

import sys
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal, getcontext
from pathlib import Path

import duckdb
import pandas
import polars
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

HERE = Path(__file__).resolve().parent
getcontext().prec = 50


def sample(rows: int) -> pa.Table:
    """Column k is null in the rows i for which i % 11 == k % 11."""
    ids = range(rows)
    epoch = datetime(1970, 1, 1, tzinfo=UTC)
    columns: dict[str, tuple[pa.DataType, list[object]]] = {
        "int32": (pa.int32(), [i % 300 * 7 - 1000 for i in ids]),
        "int64": (pa.int64(), [i * 10**12 - 5 for i in ids]),
        "float32": (pa.float32(), [i / 4 for i in ids]),
        "float64": (pa.float64(), [i / 3 for i in ids]),
        "decimal9": (pa.decimal128(9, 2), [Decimal(i - 500).scaleb(-2) for i in ids]),
        "decimal18": (pa.decimal128(18, 4), [Decimal((i - 9) * 10**12 + 1).scaleb(-4) for i in ids]),
        "decimal38": (pa.decimal128(38, 10), [Decimal((i - 9) * 10**30 + 1).scaleb(-10) for i in ids]),
        "region": (pa.string(), [f'Mörel, "{i % 13}"' for i in ids]),
        "name": (pa.string(), [f"n{i}\U0001f300" for i in ids]),
        "date": (pa.date32(), [date(1969, 12, 1) + timedelta(days=i % 9000) for i in ids]),
        "timestamp": (pa.timestamp("us", "UTC"), [epoch + timedelta(microseconds=(i - 9) * 1_000_000_007) for i in ids]),
        "bool": (pa.bool_(), [i % 3 == 0 for i in ids]),
    }
    return pa.table(
        {
            name: pa.array([None if i % 11 == k % 11 else value for i, value in enumerate(values)], kind)
            for k, (name, (kind, values)) in enumerate(columns.items())
        }
    )


def write_nested(files: Path) -> None:
    """PeersFilesTest.readsStructsListsAndMaps has the same rows."""
    ids = range(600)
    sites = [{"city": f"city {i % 3}" if i % 7 else None, "place": {"zone": i} if i % 2 else None} if i % 5 else None for i in ids]
    table = pa.table(
        {
            "site": sites,
            "losses": [[None if at == 2 else i + at / 4 for at in range(i % 9)] if i % 11 else None for i in ids],
            "claims": [[{"id": 10 * i + at, "day": date(1970, 1, 1) + timedelta(days=i)} for at in range(i % 3)] for i in ids],
            "limits": pa.array([[("wind", i), ("flood", -i)] for i in ids], pa.map_(pa.string(), pa.int32())),
            "grid": [[[1], [2, 3]] for _ in ids],
        }
    )
    small = {"row_group_size": 400, "data_page_size": 200, "write_batch_size": 50}
    pq.write_table(table, files / "pyarrow-nested.parquet", **small)
    pq.write_table(table, files / "pyarrow-nested-v2.parquet", data_page_version="2.0", use_dictionary=False, **small)
    duckdb.from_arrow(table).write_parquet(str(files / "duckdb-nested.parquet"))
    flattened = pa.table({"site": [{"city": "Bern", "zone": "A"}], "site.city": ["BERN"]})
    pq.write_table(flattened, files / "pyarrow-flattened.parquet")


def write_counts(files: Path) -> None:
    """Parquet has no type for a period or a duration, so pandas stores each as a count of units."""
    frame = pandas.DataFrame(
        {"année": pandas.PeriodIndex(["2027"], freq="Y"), "delay": pandas.to_timedelta(["1 day"]), "loss": [7]}
    )
    frame["lag"] = pandas.Series([timedelta(days=30)], dtype=object)
    frame["terms"] = [{"wait": timedelta(hours=1), "limit": 5}]
    frame["waits"] = [[timedelta(hours=1)]]
    frame.to_parquet(files / "pandas-counts.parquet")


def write() -> None:
    files = HERE / "files"
    write_nested(files)
    write_counts(files)
    wide = {"big": polars.Series([65], dtype=polars.Int128), "ubig": polars.Series([65], dtype=polars.UInt128), "loss": [1.5]}
    polars.DataFrame(wide).write_parquet(files / "polars-int128.parquet")
    table = sample(500)
    delta = dict.fromkeys(["int32", "int64", "date", "timestamp"], "DELTA_BINARY_PACKED")
    delta |= dict.fromkeys(["float32", "float64"], "BYTE_STREAM_SPLIT")
    delta |= {"region": "DELTA_LENGTH_BYTE_ARRAY", "name": "DELTA_BYTE_ARRAY"}
    forms: dict[str, dict[str, object]] = {
        "snappy": {"write_page_checksum": True, "dictionary_pagesize_limit": 400},
        "gzip-plain": {"compression": "gzip", "use_dictionary": False, "store_decimal_as_integer": True},
        "zstd-v2-delta": {"compression": "zstd", "data_page_version": "2.0", "use_dictionary": False, "column_encoding": delta},
        "lz4-int96": {"compression": "lz4", "use_deprecated_int96_timestamps": True, "data_page_version": "2.0"},
        "uncompressed": {"compression": "none"},
    }
    for name, options in forms.items():
        pq.write_table(
            table, files / f"pyarrow-{name}.parquet", row_group_size=300, data_page_size=600, write_batch_size=100, **options
        )
    rows = duckdb.from_arrow(table)
    rows.write_parquet(str(files / "duckdb-snappy.parquet"))
    duckdb.sql(f"copy rows to '{files}/duckdb-zstd-v2.parquet' (compression zstd, parquet_version v2)")
    duckdb.sql(f"""copy (select [1, 2] as list, {{'a': 1, 'b': {{'c': 2}}}} as struct, map {{'k': 1}} as map, time '12:00' as time,
        4000000000::uinteger as uint32, 18446744073709551615::ubigint as uint64, -3::tinyint as int8, null as nothing,
        '\\xFF'::blob as blob, uuid '01234567-89ab-cdef-0123-456789abcdef' as uuid, 'nan'::double as nan, '12' as digits,
        timestamp_ns '2027-01-31 18:30:00.123456789' as nanos, timestamp_ms '2027-01-31 00:00:00' as midnight,
        16777218::float as coarse, -9223372036854775808 as least) to '{files}/duckdb-types.parquet'""")
    required = pa.table({"n": range(50)}, pa.schema([pa.field("n", pa.int64(), nullable=False)]))
    pq.write_table(required, files / "pyarrow-required.parquet")
    pq.write_table(required, files / "pyarrow-brotli.parquet", compression="brotli")
    pq.write_table(required.slice(0, 0), files / "pyarrow-empty.parquet")


def check() -> None:
    written = HERE.parent.parent / "target" / "written"
    expected = sample(140_000)
    as_typed = pyarrow.csv.ConvertOptions(column_types=expected.schema, strings_can_be_null=True)
    assert pq.read_table(written / "sample.parquet", page_checksum_verification=True).equals(expected)
    assert pq.read_table(written / "empty.parquet").equals(expected.slice(0, 0))
    rows = duckdb.from_arrow(expected)
    types = dict(zip(rows.columns, map(str, rows.types), strict=True))
    for name in ["sample.csv", "sample.csv.gz"]:
        assert pyarrow.csv.read_csv(written / name, convert_options=as_typed).equals(expected), name
    for read in [
        duckdb.read_parquet(str(written / "sample.parquet")),
        duckdb.read_csv(str(written / "sample.csv"), dtype=types),
        duckdb.read_csv(str(written / "sample.csv.gz"), dtype=types),
    ]:
        assert read.to_arrow_table().cast(expected.schema).equals(expected)
    # A filter passes over row groups by their statistics, so wrong ones would lose its rows.
    for column in rows.columns:
        for extreme in ["min", "max"]:
            query = f'select count(*) from %s where "{column}" = (select {extreme}("{column}") from rows)'
            assert duckdb.sql(query % f"'{written}/sample.parquet'").fetchall() == duckdb.sql(query % "rows").fetchall()
    assert duckdb.read_parquet(str(written / "empty.parquet")).shape == (0, 12)
    print(f"pyarrow {pa.__version__} and DuckDB {duckdb.__version__} read every value")


if __name__ == "__main__":
    {"write": write, "check": check}[sys.argv[1]]()
