package idem.s3;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/**
 * The JDK's connections, which give up on a body that the server has stopped reading. No blocking client has a timeout for writes, and the
 * SDK's deadline for a whole request would fail on a slow link that works.
 */
final class Connections implements SdkHttpClient {
    private static final int CONNECT_MS = 5_000;
    private static final int SILENCE_MS = 30_000;

    private final SdkHttpClient jdk = UrlConnectionHttpClient.create(Connections::open);

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new Exchange(request);
    }

    @Override
    public void close() {
        jdk.close();
    }

    private static HttpURLConnection open(URI address) {
        try {
            var connection = (HttpURLConnection) address.toURL().openConnection();
            connection.setConnectTimeout(CONNECT_MS);
            connection.setReadTimeout(SILENCE_MS);
            return connection;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs on a virtual thread, since an interrupt closes the socket on which one waits. */
    private final class Exchange implements ExecutableHttpRequest {
        private final FutureTask<HttpExecuteResponse> answer;
        private volatile long progressNs;

        Exchange(HttpExecuteRequest request) {
            var watched = HttpExecuteRequest.builder().request(request.httpRequest());
            request.contentStreamProvider()
                    .ifPresent(body -> watched.contentStreamProvider(() -> watch(body.newStream())));
            answer = new FutureTask<>(() -> jdk.prepareRequest(watched.build()).call());
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            progressNs = System.nanoTime();
            Thread.startVirtualThread(answer);
            try {
                return await();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof Error error) {
                    throw error;
                }
                throw new IOException(e.getCause());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted");
            } finally {
                abort();
            }
        }

        @Override
        public void abort() {
            answer.cancel(true);
        }

        private HttpExecuteResponse await() throws ExecutionException, InterruptedException, IOException {
            while (true) {
                long sinceNs = progressNs;
                try {
                    return answer.get(
                            sinceNs + TimeUnit.MILLISECONDS.toNanos(SILENCE_MS) - System.nanoTime(),
                            TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    if (progressNs == sinceNs) {
                        throw new SocketTimeoutException("the server has been silent for " + SILENCE_MS / 1000 + " s");
                    }
                }
            }
        }

        private InputStream watch(InputStream body) {
            return new FilterInputStream(body) {
                @Override
                public int read(byte[] into, int offset, int length) throws IOException {
                    progressNs = System.nanoTime();
                    return super.read(into, offset, length);
                }
            };
        }
    }
}
