package idem.cli.archive;

import com.github.davidmoten.aws.lw.client.HttpClient;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URL;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Gives each slice of a large body as long to leave as an answer has to come. The JDK's connection has no timeout for writes. */
final class TimedUploads implements HttpClient {
    /** A socket's buffer takes so much without waiting. */
    private static final int SLICE_BYTES = 1 << 15;

    @Override
    public ResponseInputStream request(
            URL url, String method, Map<String, String> headers, byte @Nullable [] body, int connectMs, int readMs)
            throws IOException {
        if (body == null || body.length <= SLICE_BYTES) {
            return HttpClient.defaultClient().request(url, method, headers, body, connectMs, readMs);
        }
        var connection = (HttpURLConnection) url.openConnection();
        connection.setRequestMethod(method);
        headers.forEach(connection::setRequestProperty);
        connection.setConnectTimeout(connectMs);
        connection.setReadTimeout(readMs);
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(body.length);
        OutputStream out = connection.getOutputStream();
        for (int at = 0; at < body.length; at += SLICE_BYTES) {
            writeSlice(body, at, out, readMs);
        }
        int status = connection.getResponseCode();
        InputStream content =
                status < HttpURLConnection.HTTP_BAD_REQUEST ? connection.getInputStream() : connection.getErrorStream();
        return new ResponseInputStream(
                connection,
                status,
                connection.getHeaderFields(),
                Objects.requireNonNullElse(content, InputStream.nullInputStream()));
    }

    /** An interrupt closes the socket on which a virtual thread waits. */
    private static void writeSlice(byte[] body, int at, OutputStream out, int mostMs) throws IOException {
        var write = new FutureTask<>(() -> {
            out.write(body, at, Math.min(SLICE_BYTES, body.length - at));
            out.flush();
            return out;
        });
        Thread.startVirtualThread(write);
        try {
            write.get(mostMs, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (TimeoutException _) {
            throw new SocketTimeoutException("Write timed out");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        } finally {
            write.cancel(true);
        }
    }
}
