package leaseflow;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Which servers a client believes: those that the CA file vouches for, unless revoked.pem beside it
 * has their keys. Both are read for each handshake, since either may have been replaced.
 */
final class Trust extends X509ExtendedTrustManager {
  private final Path caFile;
  private final X509ExtendedTrustManager atStart;

  private Trust(Path caFile) throws IOException, GeneralSecurityException {
    this.caFile = caFile;
    atStart = read();
  }

  /** With no file, it has the JVM's authorities. */
  static SSLContext context(Path caFile) {
    try {
      if (caFile == null) {
        return SSLContext.getDefault();
      }
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {new Trust(caFile.toAbsolutePath())}, null);
      // A session that is resumed is not checked again.
      context.getClientSessionContext().setSessionTimeout(1);
      return context;
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the CA file: " + e, e);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private X509ExtendedTrustManager read() throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (Pem.Block block : Pem.read(caFile, false)) {
      if (block.isForServers()) {
        authorities.setCertificateEntry("authority-" + authorities.size(), block.certificate());
      }
    }
    if (authorities.size() == 0) {
      throw new CertificateException(caFile + " has no certificate in PEM, or is not UTF-8");
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(authorities);
    return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }

  /** A file that is being replaced may be unreadable for a moment. */
  private X509ExtendedTrustManager current() {
    try {
      return read();
    } catch (IOException | GeneralSecurityException e) {
      return atStart;
    }
  }

  /** It compares keys, since anybody can respell an ECDSA signature. */
  private void checkNotRevoked(X509Certificate shown) throws CertificateException {
    Path list = caFile.resolveSibling("revoked.pem");
    // A link that leads nowhere is a list that cannot be read.
    if (Files.notExists(list, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try {
      for (Pem.Block revoked : Pem.read(list, true)) {
        if (revoked.certificate().getPublicKey().equals(shown.getPublicKey())) {
          throw new CertificateException("its certificate is revoked");
        }
      }
    } catch (IOException e) {
      throw new CertificateException("cannot read " + list + ": " + e, e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    current().checkServerTrusted(chain, type, socket);
    checkNotRevoked(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    current().checkServerTrusted(chain, type, engine);
    checkNotRevoked(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("a server cannot be checked without its name");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("a client has no clients");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return current().getAcceptedIssuers();
  }
}
