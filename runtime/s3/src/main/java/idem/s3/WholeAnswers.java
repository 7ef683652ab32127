package idem.s3;

import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Fails a try whose answer has the status 200 but lacks what was asked for. The SDK takes an empty body, or a web page, for an answer whose
 * fields are all absent. That would pass for an empty listing, or for an upload that is complete.
 */
final class WholeAnswers implements ExecutionInterceptor {
    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        boolean isWhole = switch (context.response()) {
            case ListObjectsV2Response page -> isWhole(page);
            case HeadObjectResponse head -> head.contentLength() != null;
            case CreateMultipartUploadResponse begun -> begun.uploadId() != null;
            case CompleteMultipartUploadResponse completed -> completed.eTag() != null;
            default -> true;
        };
        if (!isWhole) {
            throw SdkClientException.create("the server does not answer as S3 does; check AWS_ENDPOINT_URL");
        }
    }

    private static boolean isWhole(ListObjectsV2Response page) {
        String next = page.nextContinuationToken();
        return page.isTruncated() != null
                && (!page.isTruncated() || (next != null && !next.isEmpty()))
                && page.contents().stream().allMatch(object -> object.key() != null && object.size() != null);
    }
}
