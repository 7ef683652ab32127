package idem.cli.archive;

import idem.cluster.transport.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Stands before an HTTP server. It answers each request first with 503, then with a reset, and a GET then with all but its last byte. It loses the first answer to the end of an upload, and every answer to a conditional write. */
public final class FaultyProxy implements AutoCloseable {
    private static final Pattern LENGTH = Pattern.compile("(?i)\ncontent-length: (\\d+)");

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Map<String, Integer> attempts = new ConcurrentHashMap<>();
    private final AtomicInteger brokenOff = new AtomicInteger();
    private final AtomicInteger reads = new AtomicInteger();
    private final AtomicLong bytesRead = new AtomicLong();
    private final Address server;
    private volatile boolean refusesReads;
    private volatile boolean hasStoppedClock;
    private volatile boolean hidesChecksums;

    public FaultyProxy(Address server) throws IOException {
        this.server = server;
        Thread.startVirtualThread(this::serveNext);
    }

    public String url() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    /** Counts the requests for an object's bytes that it has passed on. */
    public int reads() {
        return reads.get();
    }

    /** Counts the bytes of the whole answers to those. */
    public long bytesRead() {
        return bytesRead.get();
    }

    /** Has it answer all such requests with 503. */
    public void refuseReads(boolean refuses) {
        refusesReads = refuses;
    }

    /** Has it list every object with the same time of writing. */
    public void stopClock() {
        hasStoppedClock = true;
    }

    /** Has it answer as a server does that keeps no checksums. */
    public void hideChecksums(boolean hides) {
        hidesChecksums = hides;
    }

    int brokenOff() {
        return brokenOff.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serveNext() {
        try (Socket client = listener.accept()) {
            Thread.startVirtualThread(this::serveNext);
            var in = new DataInputStream(client.getInputStream());
            var head = new StringBuilder();
            while (head.indexOf("\r\n\r\n") < 0) {
                head.append((char) in.readUnsignedByte());
            }
            Matcher length = LENGTH.matcher(head);
            byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
            client.getOutputStream().write(answer(head.toString(), body));
        } catch (IOException _) {
            // The proxy has been closed, or the client has given up.
        }
    }

    private byte[] answer(String head, byte[] body) throws IOException {
        String request = head.lines()
                .filter(line -> line.endsWith("HTTP/1.1") || line.startsWith("Range"))
                .collect(Collectors.joining());
        boolean isRead = request.contains("Range");
        int attempt = isRead && refusesReads ? 1 : attempts.merge(request, 1, Integer::sum);
        if (attempt <= 2) {
            return (attempt == 1 ? "HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 0\r\n\r\n" : "")
                    .getBytes(StandardCharsets.UTF_8);
        }
        reads.addAndGet(isRead ? 1 : 0);
        try (var upstream = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            upstream.getOutputStream().write(head.replace("keep-alive", "close").getBytes(StandardCharsets.UTF_8));
            upstream.getOutputStream().write(body);
            byte[] answer = upstream.getInputStream().readAllBytes();
            if (hasStoppedClock && !isRead) {
                answer = new String(answer, StandardCharsets.ISO_8859_1)
                        .replaceAll("<LastModified>.{23}Z", "<LastModified>2027-01-01T00:00:00.000Z")
                        .getBytes(StandardCharsets.ISO_8859_1);
            }
            if (hidesChecksums && request.startsWith("HEAD")) {
                answer = new String(answer, StandardCharsets.ISO_8859_1)
                        .replaceAll("(?i)\r\nx-amz-checksum-.*", "")
                        .getBytes(StandardCharsets.ISO_8859_1);
            }
            if (attempt == 3 && request.startsWith("GET")) {
                brokenOff.incrementAndGet();
                return Arrays.copyOf(answer, answer.length - 1);
            }
            bytesRead.addAndGet(isRead ? answer.length : 0);
            boolean isLost = (attempt == 3 && request.matches("POST .*uploadId.*")) || head.contains("If-None-Match");
            return isLost ? new byte[0] : answer;
        }
    }
}
