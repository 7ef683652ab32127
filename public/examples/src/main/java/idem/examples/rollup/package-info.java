/** A roll-up from Parquet to Parquet, in splits that many objects sum. */
package idem.examples.rollup;
