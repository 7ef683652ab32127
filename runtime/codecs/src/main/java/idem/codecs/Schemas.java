package idem.codecs;

import idem.api.spi.Field;
import idem.api.spi.Field.Kind;
import java.util.Locale;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;

/** Translates between the columns of a Parquet schema and the API's fields. */
final class Schemas {
    private static final int MAX_SCALE = 1_000;
    private static final int UUID_BYTES = 16;

    private Schemas() {}

    /** {@return the field for an element of the schema, as if it were at the top} A group or a list has no values itself. */
    static Field fieldOf(SchemaElement column) {
        String meaning = meaningOf(column);
        if (column.getNum_children() > 0 || !column.isSetType()) {
            return unreadable(column, meaning.isEmpty() ? "a struct" : "a " + meaning.toLowerCase(Locale.ROOT));
        } else if (column.getRepetition_type() == FieldRepetitionType.REPEATED) {
            return unreadable(column, "a list");
        }
        return valuesOf(column);
    }

    /** {@return the field for the values of a leaf} */
    static Field valuesOf(SchemaElement column) {
        String meaning = meaningOf(column);
        Type storage = column.getType();
        boolean whole = storage == Type.INT32 || storage == Type.INT64;
        boolean bytes = storage == Type.BYTE_ARRAY || storage == Type.FIXED_LEN_BYTE_ARRAY;
        return switch (meaning) {
            case "", "UNKNOWN" -> field(column, plainKind(storage), 0);
            case "INT_8", "INT_16", "INT_32", "INT_64" -> fieldIf(whole, column, Kind.INTEGER, 0);
            case "UINT_8", "UINT_16", "UINT_32", "UINT_64" -> fieldIf(whole, column, Kind.UNSIGNED, 0);
            case "STRING", "UTF8", "ENUM", "JSON" -> fieldIf(bytes, column, Kind.TEXT, 0);
            case "UUID" -> fieldIf(bytes && column.getType_length() == UUID_BYTES, column, Kind.UUID, 0);
            case "DATE" -> fieldIf(storage == Type.INT32, column, Kind.DATE, 0);
            case "TIMESTAMP_MILLIS" -> fieldIf(storage == Type.INT64, column, Kind.TIMESTAMP, 3);
            case "TIMESTAMP_MICROS" -> fieldIf(storage == Type.INT64, column, Kind.TIMESTAMP, 6);
            case "TIMESTAMP_NANOS" -> fieldIf(storage == Type.INT64, column, Kind.TIMESTAMP, 9);
            case "DECIMAL" -> {
                int scale = column.isSetLogicalType() && column.getLogicalType().isSetDECIMAL()
                        ? column.getLogicalType().getDECIMAL().getScale()
                        : column.getScale();
                yield fieldIf((whole || bytes) && scale >= 0 && scale <= MAX_SCALE, column, Kind.DECIMAL, scale);
            }
            default -> unreadable(column, "of the type " + meaning);
        };
    }

    /** It has the old annotations beside the new, for old readers. */
    static SchemaElement elementOf(Field field) {
        SchemaElement column = new SchemaElement(field.name())
                .setType(Type.findByValue(field.storage()))
                .setRepetition_type(FieldRepetitionType.OPTIONAL);
        if (field.width() > 0) {
            column.setType_length(field.width());
        }
        return switch (field.kind()) {
            case TEXT ->
                column.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()));
            case DATE -> column.setConverted_type(ConvertedType.DATE).setLogicalType(LogicalType.DATE(new DateType()));
            case TIMESTAMP ->
                column.setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                        .setLogicalType(
                                LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MICROS(new MicroSeconds()))));
            case DECIMAL ->
                column.setConverted_type(ConvertedType.DECIMAL)
                        .setScale(field.scale())
                        .setPrecision(field.precision())
                        .setLogicalType(LogicalType.DECIMAL(new DecimalType(field.scale(), field.precision())));
            default -> column;
        };
    }

    /** {@return what the library's encoders and decoders need to know of a field} */
    static ColumnDescriptor descriptorOf(Field field) {
        PrimitiveTypeName storage = field.storage() == Field.BYTES
                ? PrimitiveTypeName.BINARY
                : PrimitiveTypeName.valueOf(Type.findByValue(field.storage()).name());
        Repetition repetition = field.optional() ? Repetition.OPTIONAL : Repetition.REQUIRED;
        PrimitiveType type = new PrimitiveType(repetition, storage, field.width(), field.name());
        return new ColumnDescriptor(new String[] {field.name()}, type, 0, field.optional() ? 1 : 0);
    }

    /** {@return the name of a column's annotation, or the empty string} A new one is named as the old one that is like it. */
    static String meaningOf(SchemaElement column) {
        LogicalType logical = column.getLogicalType();
        if (logical == null) {
            return column.isSetConverted_type() ? column.getConverted_type().name() : "";
        } else if (logical.getSetField() == null) {
            return "that a later version of Parquet defines";
        } else if (logical.isSetINTEGER()) {
            return (logical.getINTEGER().isIsSigned() ? "INT_" : "UINT_")
                    + logical.getINTEGER().getBitWidth();
        } else if (logical.isSetTIMESTAMP()) {
            return "TIMESTAMP_" + logical.getTIMESTAMP().getUnit().getSetField().name();
        }
        return logical.getSetField().name();
    }

    private static Kind plainKind(Type storage) {
        return switch (storage) {
            case BOOLEAN -> Kind.BOOL;
            case INT32, INT64 -> Kind.INTEGER;
            case INT96 -> Kind.TIMESTAMP;
            case FLOAT -> Kind.FLOAT;
            case DOUBLE -> Kind.DOUBLE;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Kind.TEXT;
        };
    }

    private static Field fieldIf(boolean fits, SchemaElement column, Kind kind, int scale) {
        return fits
                ? field(column, kind, scale)
                : unreadable(column, meaningOf(column) + " stored as " + column.getType());
    }

    private static Field field(SchemaElement column, Kind kind, int scale) {
        return new Field(
                column.getName(),
                kind.name().toLowerCase(Locale.ROOT),
                kind,
                column.getType().getValue(),
                column.getType_length(),
                column.getPrecision(),
                scale,
                column.getRepetition_type() == FieldRepetitionType.OPTIONAL);
    }

    static Field unreadable(SchemaElement column, String type) {
        return new Field(column.getName(), type, Kind.UNREADABLE, 0, 0, 0, 0, true);
    }
}
