/**
 * Parquet and deflate for the API's tables. Apache Parquet provides the metadata and the encodings, and Aircompressor and
 * JZlib the compression. Nothing that writes is native, so its bytes are the same on every machine.
 */
package idem.codecs;
