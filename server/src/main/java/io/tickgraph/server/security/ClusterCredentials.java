package io.tickgraph.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tickgraph.api.InvalidInputException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secrets that all coordinators and workers of a cluster share. Clients get only the API token and the CA
 * certificate.
 *
 * @param apiToken the bearer token of the HTTP API
 * @param peerSecret the key of {@link #computeProof}, which authenticates plaintext connections on loopback
 * @param processCertificatePem the certificate for mutual TLS between processes, and for HTTPS
 */
public record ClusterCredentials(
        long clusterId,
        String apiToken,
        String peerSecret,
        String caCertificatePem,
        String processCertificatePem,
        String processKeyPem) {
    /** A name in every process certificate. Verify it instead of a worker's host, which no certificate lists. */
    public static final String PEER_HOST_NAME = "process.tickgraph.invalid";

    public ClusterCredentials {
        if (Stream.of(apiToken, peerSecret, caCertificatePem, processCertificatePem, processKeyPem)
                .anyMatch(value -> value == null || value.isBlank())) {
            throw new InvalidInputException("The credentials are incomplete");
        }
    }

    /** Generates the credentials of a new cluster and discards the key of its CA. */
    public static ClusterCredentials generate(Collection<String> coordinatorHosts) {
        return CertificateAuthority.generate().issueCredentials(coordinatorHosts);
    }

    /** Returns new secrets for the data directories of this cluster id. */
    public ClusterCredentials regenerateSecrets(Collection<String> coordinatorHosts) {
        ClusterCredentials other = generate(coordinatorHosts);
        return new ClusterCredentials(
                clusterId,
                other.apiToken,
                other.peerSecret,
                other.caCertificatePem,
                other.processCertificatePem,
                other.processKeyPem);
    }

    /** Compares {@code token} with the API token in constant time. */
    public boolean matchesApiToken(String token) {
        return MessageDigest.isEqual(token.getBytes(UTF_8), apiToken.getBytes(UTF_8));
    }

    /** Returns the 32-byte HMAC-SHA256 of {@code challenge}, which should hold both nonces and the prover's role. */
    public byte[] computeProof(byte[] challenge) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(peerSecret.getBytes(UTF_8), "HmacSHA256"));
            return mac.doFinal(challenge);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("HmacSHA256 is unavailable", exception);
        }
    }

    public boolean verifyProof(byte[] challenge, byte[] proof) {
        return MessageDigest.isEqual(computeProof(challenge), proof);
    }

    @JsonIgnore
    public X509Certificate getCaCertificate() {
        return Pem.decodeCertificate(caCertificatePem);
    }

    @JsonIgnore
    public X509Certificate getProcessCertificate() {
        return Pem.decodeCertificate(processCertificatePem);
    }

    @JsonIgnore
    public PrivateKey getProcessKey() {
        return Pem.decodeKey(processKeyPem);
    }

    @Override
    public String toString() {
        return "ClusterCredentials[clusterId=" + clusterId + "]";
    }
}
