/** Requests to an S3 bucket. No other package sees Amazon's SDK, and none of it is loaded until a {@link idem.s3.Bucket} is made. */
package idem.s3;
