package idem.api.data;

import idem.api.TableWriter;
import idem.api.spi.Columns;
import idem.api.spi.RecordTables;

/** Writes records to a table. It is a class of its own, so that the check reaches their accessors only in a program that writes any. */
final class RowWriter {
    private final TableWriter table;

    RowWriter(TableWriter table) {
        this.table = table;
    }

    void add(Rows rows) {
        for (Object record : Columns.values(rows.values())) {
            RecordTables.add(table, Accessors.asShown((Record) record));
            table.endRow();
        }
    }

    void publish() {
        table.publish();
    }
}
