package idem.cli.archive;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.builder.Xml;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The objects under {@code s3://BUCKET/PREFIX}. The server checks each write against the SHA-256 in its signature. */
final class S3Store implements ObjectStore {
    private static final Pattern PLACE = Pattern.compile("s3://?([^/]+)/?(.*?)/*");
    private static final int MOST_PARTS = 10_000;

    private record Part(int number, byte[] bytes) {}

    private final String bucket;
    private final String prefix;
    private final S3Endpoint server;
    private final boolean overwrites;

    S3Store(String place, Map<String, String> environment) throws StoreException {
        this(place, environment, true);
    }

    S3Store(String place, Map<String, String> environment, boolean overwrites) throws StoreException {
        this.overwrites = overwrites;
        Matcher parts = PLACE.matcher(place);
        if (!parts.matches()) {
            throw new StoreException(place + " names no bucket; write s3://BUCKET/PREFIX");
        }
        bucket = parts.group(1);
        prefix = parts.group(2).isEmpty() ? "" : parts.group(2) + "/";
        server = new S3Endpoint(environment);
    }

    @Override
    public List<Item> list(String folder) throws IOException {
        List<Item> items = new ArrayList<>();
        List<XmlElement> tokens = List.of();
        do {
            Request request = server.request(bucket, "")
                    .query("list-type", "2")
                    .query("encoding-type", "url")
                    .query("prefix", prefix + folder);
            tokens.forEach(token -> request.query("continuation-token", token.content()));
            XmlElement page = parse(server.send(HttpMethod.GET, request, "list " + nameOf(folder)), "ListBucketResult");
            for (XmlElement object : page.childrenWithName("Contents")) {
                String key = URLDecoder.decode(object.content("Key"), StandardCharsets.UTF_8);
                // Consoles make an empty object for each folder.
                if (!key.endsWith("/")) {
                    items.add(new Item(
                            key.substring(prefix.length()),
                            Long.parseLong(object.content("Size")),
                            object.content("ETag")));
                }
            }
            tokens = page.content("IsTruncated").equals("true")
                    ? List.of(page.child("NextContinuationToken"))
                    : List.of();
        } while (!tokens.isEmpty());
        return items;
    }

    @Override
    public Optional<Item> find(String key) throws IOException {
        return Optional.of(server.send(HttpMethod.HEAD, request(key), "look for " + nameOf(key)))
                .filter(Response::isOk)
                .map(head -> new Item(
                        key,
                        Long.parseLong(head.firstHeader("Content-Length").orElseThrow()),
                        head.firstHeader("ETag").orElse("")));
    }

    @Override
    public byte[] read(String key, long position, int length) throws IOException {
        if (length == 0) {
            return new byte[0];
        }
        Request range = request(key).header("Range", "bytes=" + position + "-" + (position + length - 1));
        byte[] bytes = server.send(HttpMethod.GET, range, "read " + nameOf(key)).content();
        if (bytes.length != length) {
            throw new StoreException(nameOf(key) + " has another size than it had; something else has written it");
        }
        return bytes;
    }

    @Override
    public void put(String key, FileContent content) throws IOException {
        if (content.size() <= Transfers.PIECE_BYTES) {
            complete(HttpMethod.PUT, key, content, request(key).requestBody(content.read(0, (int) content.size())));
            return;
        }
        String upload = parse(
                        write(HttpMethod.POST, key, request(key).query("uploads")), "InitiateMultipartUploadResult")
                .content("UploadId");
        try {
            complete(
                    HttpMethod.POST,
                    key,
                    content,
                    request(key).query("uploadId", upload).requestBody(putParts(key, upload, content)));
        } catch (IOException | RuntimeException e) {
            try {
                write(HttpMethod.DELETE, key, request(key).query("uploadId", upload));
            } catch (IOException partsStay) {
                e.addSuppressed(partsStay);
            }
            throw e;
        }
    }

    @Override
    public void delete(String key) throws IOException {
        server.send(HttpMethod.DELETE, request(key), "delete " + nameOf(key));
    }

    @Override
    public String toString() {
        return nameOf("").replaceFirst("/$", "");
    }

    /**
     * Sends the request that makes an object. If its answer was lost, the server refuses the repeat of what it has done, and may hang up
     * before a long body is through.
     */
    private void complete(HttpMethod method, String key, FileContent content, Request request) throws IOException {
        try {
            write(method, key, overwrites ? request : request.header("If-None-Match", "*"));
        } catch (StoreException e) {
            boolean isThere = e.brokeOff() && isFoundAfter(e, key);
            boolean isTaken = e.hasCode("PreconditionFailed") || (isThere && !overwrites);
            if (!(isTaken || isThere || e.hasCode("NoSuchUpload")) || !holds(key, content)) {
                throw isTaken
                        ? new StoreException(
                                "something else has written " + nameOf(key) + "; give each run a prefix of its own")
                        : e;
            }
        }
    }

    private boolean isFoundAfter(StoreException failedWrite, String key) throws IOException {
        try {
            return find(key).isPresent();
        } catch (StoreException e) {
            failedWrite.addSuppressed(e);
            throw failedWrite;
        }
    }

    private boolean holds(String key, FileContent content) throws IOException {
        boolean isSame = find(key).filter(item -> item.size() == content.size()).isPresent();
        for (long at = 0; isSame && at < content.size(); at += Transfers.PIECE_BYTES) {
            int length = (int) Math.min(Transfers.PIECE_BYTES, content.size() - at);
            isSame = Arrays.equals(read(key, at, length), content.read(at, length));
        }
        return isSame;
    }

    /** Returns the list of parts that completes the upload. */
    private String putParts(String key, String upload, FileContent content) throws IOException {
        long partBytes = Math.max(Transfers.PIECE_BYTES, Math.ceilDiv(content.size(), MOST_PARTS));
        Stream<Part> parts = IntStream.range(0, (int) Math.ceilDiv(content.size(), partBytes))
                .mapToObj(i -> new Part(i + 1, content.read(i * partBytes, (int)
                        Math.min(partBytes, content.size() - i * partBytes))));
        List<String> tags = Transfers.map(parts, part -> {
            Request request = request(key)
                    .query("partNumber", Integer.toString(part.number))
                    .query("uploadId", upload);
            return write(HttpMethod.PUT, key, request.requestBody(part.bytes))
                    .firstHeader("ETag")
                    .orElseThrow();
        });
        Xml list = Xml.create("CompleteMultipartUpload");
        for (int i = 0; i < tags.size(); i++) {
            Xml part = list.element("Part");
            part.element("ETag").content(tags.get(i));
            part.element("PartNumber").content(Integer.toString(i + 1));
        }
        return list.toString();
    }

    private Response write(HttpMethod method, String key, Request request) throws IOException {
        return server.send(method, request.header("Content-Type", "application/octet-stream"), "write " + nameOf(key));
    }

    private Request request(String key) {
        return server.request(bucket, prefix + key);
    }

    private String nameOf(String key) {
        return "s3://" + bucket + "/" + prefix + key;
    }

    /** A web page must not pass for an empty listing. */
    private XmlElement parse(Response response, String expected) throws StoreException {
        if (!response.contentUtf8().contains("</" + expected + ">")) {
            throw new StoreException("the server of " + this + " does not answer as S3 does; check AWS_ENDPOINT_URL");
        }
        return XmlElement.parse(response.contentUtf8());
    }
}
