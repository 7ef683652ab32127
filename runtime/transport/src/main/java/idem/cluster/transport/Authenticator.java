package idem.cluster.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out by TLS who is at the other end of a connection, and says whether that certificate still holds. In a cluster without
 * TLS, whoever meets the {@link Challenge} is the owner. It is thread-safe.
 */
final class Authenticator {
    private static final Duration NOTICE_OF_EXPIRY = Duration.ofDays(30);
    private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);

    /** A client accepts no connections. */
    private record Tls(
            KeyMaterial own, SslContext dialling, @Nullable SslContext accepting) {}

    private final @Nullable Credentials credentials;
    private final boolean isNode;
    private final Revocations revocations = new Revocations();
    private final DistinctLog log = new DistinctLog();
    private volatile @Nullable Tls tls;
    private volatile @Nullable String rejection;
    private Instant nextWarning = Instant.MIN;

    Authenticator(ClusterConfig config, boolean isNode) throws IOException {
        this.credentials = config.credentials();
        this.isNode = isNode;
        if (credentials != null && config.folder() != null) {
            revocations.useClusterFolder(config.folder(), HomeNotes.pathOf("revoked", config));
        }
        tls = credentials == null ? null : prepare(credentials.read());
    }

    boolean hasTls() {
        return credentials != null;
    }

    Principal principal() {
        Tls now = tls;
        return now == null ? Principal.OWNER : now.own().principal();
    }

    Optional<Signatures> signatures() {
        return Optional.ofNullable(tls).map(now -> new Signatures(now.own()));
    }

    Revocations revocations() {
        return revocations;
    }

    /** Puts TLS on a new channel, if the cluster has it. */
    void secure(Channel channel, boolean dialled) {
        Tls now = tls;
        if (now != null) {
            SslContext context = dialled ? now.dialling() : Objects.requireNonNull(now.accepting());
            SslHandler handler = context.newHandler(channel.alloc());
            handler.setHandshakeTimeout(Connection.HANDSHAKE_TIMEOUT_S, TimeUnit.SECONDS);
            channel.pipeline().addLast(handler);
        }
    }

    /**
     * Returns who has sent a greeting.
     *
     * @param asNode whether it listens, or says that it does
     * @throws TurnedAwayException in words that suit either end
     */
    Principal identify(Channel channel, boolean asNode) throws IOException {
        Tls now = tls;
        if (now == null) {
            return Principal.OWNER;
        }
        try {
            var shown = (X509Certificate) channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0];
            Principal holder = Principal.of(shown, now.own().authority());
            String objection = objectionTo(holder, asNode);
            if (objection != null) {
                throw new TurnedAwayException(objection);
            }
            return holder;
        } catch (CertificateException e) {
            throw new TurnedAwayException(e.getMessage() + "; have one made with `idem cluster issue`");
        }
    }

    /** Says why a certificate is of no use at present, or returns null if it is good. */
    @Nullable
    String objectionTo(Principal holder, boolean asNode) {
        String remedy = "; have another made with `idem cluster issue`";
        if (asNode && !holder.isNode()) {
            return holder.certificate() + " has the role " + holder.role().word() + ", and is not a node's" + remedy;
        }
        if (revocations.cover(holder)) {
            return holder.certificate() + " has been revoked" + remedy;
        }
        return Instant.now().isAfter(holder.expiry())
                ? holder.certificate() + " expired at " + holder.expiry() + remedy
                : null;
    }

    /** Takes note of why a connection was turned away, if that was for this end's certificate. */
    void hearObjection(String why) {
        Tls now = tls;
        if (now != null && why.startsWith(now.own().principal().certificate())) {
            rejection = why;
        }
    }

    /** See {@link Links#rejection}. */
    Optional<String> rejection() {
        return Optional.ofNullable(tls)
                .map(now -> objectionTo(now.own().principal(), isNode))
                .or(() -> Optional.ofNullable(rejection));
    }

    /**
     * Uses the files for new connections if they have been replaced, and says whether the authority is now another. Files that
     * can't be used change nothing. It blocks on the disk.
     */
    synchronized boolean reload() {
        KeyMaterial old = Objects.requireNonNull(tls).own();
        try {
            KeyMaterial found = Objects.requireNonNull(credentials).read();
            if (found.chain().equals(old.chain())) {
                warnOfExpiry(old.principal());
            } else if (found.isPair()) {
                tls = prepare(found);
                rejection = null;
                report("new connections use " + found.principal().certificate());
                return !found.authority().equals(old.authority());
            } else {
                report(credentials.certificate() + " has been replaced, and is not used until its key is too");
            }
        } catch (IOException e) {
            report("the credentials that were read earlier stay in use: " + e.getMessage());
        }
        return false;
    }

    private Tls prepare(KeyMaterial own) throws IOException {
        String objection = objectionTo(own.principal(), isNode);
        if (objection != null) {
            throw new BadSetupException(objection);
        }
        return new Tls(own, own.forDialling(), isNode ? own.forAccepting() : null);
    }

    private void warnOfExpiry(Principal own) {
        Instant now = Instant.now();
        if (now.plus(NOTICE_OF_EXPIRY).isAfter(own.expiry()) && now.isAfter(nextWarning) && isNode) {
            nextWarning = now.plus(Duration.ofDays(1));
            LOG.warn(
                    "{} expires at {}; replace it with one from `idem cluster issue`", own.certificate(), own.expiry());
        }
    }

    private void report(String news) {
        if (isNode) {
            log.report(news);
        }
    }
}
