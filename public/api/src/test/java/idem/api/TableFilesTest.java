package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of a table's parts is listed once, or the table is refused. */
class TableFilesTest {
    private record Names(List<String> files) implements Input {
        @Override
        public byte[] bytes(String file) {
            throw new AssertionError("a listing reads no file");
        }
    }

    private record OneFile(String name, String text) implements Input {
        @Override
        public List<String> files() {
            return List.of(name);
        }

        @Override
        public byte[] bytes(String file) {
            return text.getBytes(UTF_8);
        }
    }

    private static List<String> list(String name, String files) {
        return Table.files(new Names(Stream.of(files.split(", ")).sorted().toList()), name);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            ylt-*.csv          ! ylt-1.csv, ylt-2.csv.gz, ylt-3.CSV, YLT-4.csv, Ylt-10.Csv.GZ ! ylt-1.txt, elt-1.csv
            claims             ! Claims/0.csv, CLAIMS/1.csv.gz                ! claims2/0.csv
            claims             ! claims/1.csv.gz                              ! Claims/0.csv
            t/*.csv            ! t/1.csv                                      ! T/0.csv, T/2.csv.tmp
            t/**/*.csv         ! t/a/0.csv                                    ! u/a/b/0.csv, t/a/b/_SUCCESS
            t/year=*/p*.csv    ! t/year=1/p.csv, t/Year=2/P.CSV.gz            ! t/p.csv
            t                  ! t/grade=A/0.csv, t/grade=a/0.csv             ! t/_SUCCESS, t/grade=a/.0.csv.crc
            t/grade=a          ! t/grade=a/0.csv                              ! t/grade=A/1.csv
            t/*A               ! t/grade=A/0.csv                              ! t/grade=B/0.csv
            t                  ! t/0.csv, t/_late.csv                         ! t/.ipynb_checkpoints/0-checkpoint.csv, t/.gitkeep
            *                  ! 0.csv                                        ! .ipynb_checkpoints/0-checkpoint.csv, SHA256SUMS.asc
            t                  ! t/0.part, t/1.part                           ! u/_temporary/0.csv, _temporary/0.csv
            t                  ! t/_id=1/0.csv, t/v1.0/0.csv, t/v1.1/0.csv    ! u/.hidden.csv
            t/p*.csv           ! t/p1.csv                                     ! t/p1.csv.bak, t/p1.csv.zip, t/.p1.csv.swp, t/old/_temporary/p2.csv
            .data/_raw/*.csv   ! .data/_raw/0.csv                             ! data/0.csv
            c*                 ! c (2026).csv, c (2027).csv, c.csv            ! d.csv
            t                  ! t/e=Storm (1)/0.csv, t/e=Storm (2)/0.csv     ! u.csv
            c-2026-*.csv       ! c-2026-1.csv                                 ! c-2025-1.zip, c-2026-photos.zip, c-2026-1.zip
            t                  ! t/e=Storm (1)/0.csv, t/e=Storm 2/0.csv, t/e=Storm/0.csv ! u.csv
            t                  ! t/use=print copy/0.csv, t/use=print/0.csv    ! u.csv
            c*                 ! c 1.csv, c 2.csv, c 2027.csv                 ! d.csv
            c*                 ! c.csv.001, c.csv.2                           ! d.csv
            t/p*.csv           ! t/p1.csv                                     ! t/p1.csv.7z.001, t/p1.csv.gpg, t/p2.csv.off
            *_EUR/*.csv        ! book=A_EUR/1.csv, book=A_EUR/2.csv.gz        ! book=A_USD/1.csv
            p-*.csv            ! p-1.csv                                      ! p-1.tmp, p-2.parquet, p-2.txt, p-2.xlsx, p-2.csv.md5, p-3.csv~, p-x.rds
            *.csv.gz           ! p-1.csv.gz                                   ! p-1.csv, settings.csv, load.py, README
            */t                ! a/t/0.csv                                    ! a/t.rds, b/t.R
            t.tmp/*.csv        ! t.tmp/0.csv                                  ! t/0.csv
            t                  ! t/f=a.csv/0.csv, t/f=a.txt/0.csv             ! u.csv
            t                  ! t/a.parquet/0.parquet, t/a.parquet/1.parquet, t/b.csv ! u.csv
            *.csv              ! a.csv, a_north.csv, a_old.csv, tmp_b.csv     ! a.csv-metadata.json
            c-*.csv            ! c-jan.csv                                    ! c-jan.zip, c-feb.parquet, c-model.bin, c-notes.txt, d.zip
            *.csv              ! 1.csv, jan.csv                               ! 3.out, photos.zip, Makefile
            t                  ! t/a.csv.aaa, t/a.csv.aab, t/b.csv_north.csv, t/b.csv_south.csv ! u.csv
            t                  ! t/a.csv.aa, t/a.csv.ab                       ! u.csv
            t.csv              ! t.csv                                        ! t.csv.gz
            """)
    void listsEveryPartAndNothingElse(String name, String parts, String others) {
        assertThat(list(name, parts + ", " + others)).containsExactly(parts.split(", "));
    }

    @Test
    void aParquetFileMayBeNamedAfterItsCodec() {
        assertThat(Table.files(new OneFile("t/a.parquet.snappy", "PAR1....PAR1"), "t"))
                .containsExactly("t/a.parquet.snappy");
        assertThatThrownBy(() -> Table.files(new OneFile("t/a.parquet.snappy", "packed as a whole"), "t"))
                .hasMessageContaining("can't be read");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            *                 ! 0.csv            ! _temporary/0/1.csv                 ! did not finish
            part-*.csv        ! part-0.csv       ! _temporary/0/part-1.csv            ! did not finish
            t/part-*.csv      ! t/part-0.csv     ! t/_temporary/0/part-1.csv          ! did not finish
            t/part-*.csv      ! u/part-0.csv     ! t/_temporary/0/part-1.csv          ! did not finish
            t/y=1             ! t/y=1/m=2/0.csv  ! t/y=1/m=2/_temporary/1.csv         ! did not finish
            t/y=1/*/*.csv     ! t/y=1/m=2/0.csv  ! t/_temporary/0/y=1/m=2/1.csv       ! did not finish
            t/*/p*.csv        ! t/a/p0.csv       ! t/b/_temporary/0/p1.csv            ! did not finish
            t                 ! t/0.csv          ! t/.spark-staging-7c/0.csv          ! did not finish
            t/*.csv           ! t/0.csv          ! t/.hive-staging_1/-ext-1/1.csv     ! did not finish
            t                 ! t/0.csv          ! t/1.csv._COPYING_                  ! did not finish
            t/*.csv           ! t/0.csv          ! t/1.csv.part                       ! did not finish
            t/*.csv           ! t/0.csv          ! t/1.csv.gz.crdownload              ! did not finish
            t/*.csv           ! t/0.csv          ! t/1.csv.zip                        ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.zip                            ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.tar.gz                     ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.deflate                    ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.7z.001                     ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.gz.001                     ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.001                        ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.part1.rar                  ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.z01                            ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.gz.gpg                     ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.Z                          ! can't be read
            c-*.csv           ! c-1.csv          ! c-2.csv.zip.crdownload             ! did not finish
            t                 ! t/0.csv          ! t/.1.csv                           ! hidden
            t/*.csv           ! t/0.csv          ! t/.0.csv                           ! hidden
            t                 ! t/0.csv          ! t/y=1/.trash/0.csv                 ! hidden
            */t               ! a/t/0.csv        ! .snapshot/t/0.csv                  ! hidden
            t                 ! t/0.csv          ! t/_old/0.csv                       ! hidden
            t                 ! t/0.csv          ! t/0.csv~                           ! a backup
            t*                ! t/0.csv          ! t.bak/0.csv                        ! a backup
            t                 ! t/0.csv          ! t/0.csv.gz                         ! copies of one part
            t/*.csv           ! t/a.csv          ! t/A.CSV.gz                         ! copies of one part
            t*                ! t.csv            ! t.snappy.parquet                   ! copies of one part
            t/*.csv           ! t/0.csv          ! t/0 - Copy (2).csv                 ! copies of one part
            t/*.csv           ! t/0.csv          ! t/0 (2) - Copy.csv                 ! copies of one part
            t                 ! t/a.csv.002      ! t/a.csv.002.save                   ! copies of one part
            t/*.csv           ! t/0.csv          ! t/0 (1).csv                        ! copies of one part
            t/*.csv           ! t/0 (2).csv      ! t/0 (2) (1).csv                    ! copies of one part
            t/*.csv           ! t/0.csv          ! t/0 (1) (1).csv                    ! copies of one part
            t/*.csv           ! t/0.csv          ! t/0 (copy 1).csv                   ! copies of one part
            t/*.csv           ! t/0.csv          ! t/0 (3rd copy).csv                 ! copies of one part
            t                 ! t/0.csv          ! t/Copy of 0.csv                    ! copies of one part
            t/*.csv           ! t/a.csv          ! t/a 2.csv                          ! copies of one part
            t                 ! t/a.csv          ! t/a.csv.1                          ! copies of one part
            t                 ! t/y=1/a.csv.gz   ! t/y=1/a.csv.gz.2                   ! copies of one part
            t                 ! t/a.csv          ! t/a (Jo's conflicted copy 2027-01-08).csv ! copies of one part
            t                 ! t/a.csv          ! t/a.sync-conflict-20270108-101500-ABCDEF7.csv ! copies of one part
            t/**/*.csv        ! t/a/0.csv        ! t/a/b/1.csv                        ! stars stand for no slash
            t/**/*.csv        ! t/a/0.csv        ! t/1.csv                            ! stars stand for no slash
            c-*.csv           ! c-jan.csv        ! c-feb.zip                          ! packed
            c-*.csv           ! c-jan.csv        ! c-feb.gz                           ! packed
            c-*.csv           ! c-jan.csv        ! c-feb                              ! did not finish
            c-*.csv           ! c-jan.csv        ! c-feb.tmp                          ! did not finish
            c-*.csv.gz        ! c-jan.csv.gz     ! c-feb.csv.bz2                      ! packed
            */c.csv           ! a/c.csv          ! b/c.zip                            ! packed
            p-*.csv           ! p-1.csv          ! p-2.tmp                            ! did not finish
            p-*.csv           ! p-1.csv          ! p-2.part                           ! did not finish
            p-*.csv           ! p-1.csv          ! p-2                                ! did not finish
            p-*.csv           ! p-1.csv          ! .p-2.csv.tmp                       ! did not finish
            p-*.csv           ! p-1.csv          ! .p-2.csv                           ! did not finish
            p-*.csv           ! p-1.csv          ! .p-2.csv.Xa91Qz                    ! did not finish
            t/*.csv           ! t/a.csv          ! t/b.csv.new                        ! did not finish
            t/*.csv           ! t/a.csv          ! t/b.csv.txt                        ! named like a part
            p-*.csv           ! p-1.csv          ! p-2.gz                             ! packed
            *.csv.gz          ! p-1.csv.gz       ! p-2.csv.bz2                        ! packed
            *.csv.gz          ! p-1.csv.gz       ! p-2.csv.tmp                        ! did not finish
            *.csv.gz          ! p-1.csv.gz       ! p-2.csv                            ! named like a part
            t                 ! t/2027/1.csv     ! t/2027.tmp/1.csv                   ! did not finish
            t                 ! t/a.csv          ! t/a.parquet/part-0.parquet         ! copies of one part
            t                 ! t/a.csv/p-7.csv  ! t/a.csv.gz/p-9.csv.gz              ! copies of one part
            t                 ! t/p.csv          ! t/p.csv.bak.gz                     ! copies of one part
            t                 ! t/p.csv          ! t/p.csv.1.gz                       ! copies of one part
            t                 ! t/p.csv          ! t/p.csv.save                       ! copies of one part
            t                 ! t/p.csv          ! t/p.csv-e                          ! copies of one part
            t                 ! t/p.csv          ! t/p-Copy1.csv                      ! copies of one part
            t                 ! t/p.csv          ! t/p_backup.csv                     ! copies of one part
            t                 ! t/p.csv          ! t/tmp_p.csv                        ! copies of one part
            t                 ! t/p.csv.gz       ! t/p.csv - Copy.gz                  ! copies of one part
            t                 ! t/p.snappy.parquet ! t/p.zstd.parquet                 ! copies of one part
            t*                ! t/0.csv          ! t copy/0.csv                       ! copies of one part
            """)
    void refusesWhatWouldLoseOrDoubleRows(String name, String part, String stray, String cause) {
        assertThatThrownBy(() -> list(name, part + ", " + stray))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(stray, cause);
    }
}
