package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Files of certificates, read as the nodes and the other SDKs read them.
 *
 * <p>A block begins at the start of a line, or just after another. Any other text is a comment. But
 * it could be revocations in another encoding, so in revoked.pem it must begin with #.
 */
final class Pem {
  /** A block, or else the rest of a line. */
  private static final Pattern PIECE =
      Pattern.compile(
          "-----BEGIN ([^-\\r\\n]+)-----((?:-?[^-]++)*+)-----END ([^-\\r\\n]+)-----|[^ \\t\\r\\n\\f\\x{feff}][^\\r\\n]*");

  /** As where a file's line breaks were lost. A comment that only names the markers has none. */
  private static final Pattern BLOCK_IN_A_LINE =
      Pattern.compile("-----BEGIN [^-]+-----[^-]{64,}-----END ");

  private static final Pattern BASE64 =
      Pattern.compile("(?:[A-Za-z0-9+/]{4})*+(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?");

  /** The contents of the identifiers of "serverAuth" and of "any use". */
  private static final Set<String> SERVER_USES = Set.of("2b06010505070301", "551d2500");

  private static final byte SEQUENCE = 0x30;
  private static final byte FIRST_TAGGED = (byte) 0xa0;

  private Pem() {}

  /**
   * A certificate, and whether any settings in OpenSSL's trusted form let it vouch for a server.
   */
  record Block(X509Certificate certificate, boolean isForServers) {}

  /** Any other kind of block could be a revocation, unless it is of these certificates' keys. */
  static List<Block> read(Path file, boolean isOfRevocations)
      throws IOException, CertificateException {
    String text = new String(Files.readAllBytes(file), UTF_8);
    if (text.indexOf(0) >= 0) {
      throw new CertificateException(file + " is not PEM in UTF-8: it has zero bytes");
    }
    List<Block> found = new ArrayList<>();
    List<String> labels = new ArrayList<>();
    for (Matcher piece = PIECE.matcher(text); piece.find(); ) {
      String label = piece.group(1);
      String body = label == null ? "" : piece.group(2).replaceAll("\\s", "");
      // An encrypted key has headers.
      if (label != null
          && label.equals(piece.group(3))
          && (label.endsWith("PRIVATE KEY") || BASE64.matcher(body).matches())) {
        labels.add(label);
        if (label.endsWith("CERTIFICATE")) {
          found.add(decode(body, "in " + file + ", certificate number " + (found.size() + 1)));
        }
      } else {
        String fault = faultIn(piece.group(), isOfRevocations);
        if (fault != null) {
          long line = text.substring(0, piece.start()).chars().filter(it -> it == '\n').count() + 1;
          throw new CertificateException(file + " is not PEM in UTF-8: line " + line + " " + fault);
        }
      }
    }
    for (String label : labels) {
      if (found.isEmpty() || !label.matches(".*(CERTIFICATE|PRIVATE KEY|PARAMETERS)")) {
        throw new CertificateException(
            file + " has a block of " + label + ", and only certificates are read");
      }
    }
    return found;
  }

  private static String faultIn(String text, boolean isOfRevocations) {
    if (text.startsWith("-----BEGIN ")) {
      return "begins a block that is damaged or cut short";
    } else if (text.startsWith("-----END ")) {
      return "ends a block that did not begin at the start of a line";
    } else if (BLOCK_IN_A_LINE.matcher(text).find()) {
      return "has a block after other text; give that a line of its own";
    } else if (isOfRevocations && !text.startsWith("#")) {
      return "is neither in a block nor a comment; if the file is in base64, decode it; begin any comment with #";
    }
    return null;
  }

  private static Block decode(String base64, String place) throws CertificateException {
    try {
      ByteArrayInputStream der = new ByteArrayInputStream(Base64.getDecoder().decode(base64));
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(der);
      return new Block(certificate, isForServers(ByteBuffer.wrap(der.readAllBytes())));
    } catch (CertificateException | BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new CertificateException(place + " cannot be read: " + e.getMessage(), e);
    }
  }

  /**
   * The settings are a sequence of the uses that are trusted, then those rejected, and then names.
   */
  private static boolean isForServers(ByteBuffer settings) {
    boolean isAllowed = true;
    for (ByteBuffer fields = settings.hasRemaining() ? element(settings) : settings;
        fields.hasRemaining(); ) {
      byte tag = fields.get(fields.position());
      ByteBuffer field = element(fields);
      if (tag == SEQUENCE || tag == FIRST_TAGGED) {
        isAllowed &= coversServers(field) == (tag == SEQUENCE);
      }
    }
    return isAllowed;
  }

  private static boolean coversServers(ByteBuffer uses) {
    boolean covers = false;
    while (uses.hasRemaining()) {
      ByteBuffer use = element(uses);
      byte[] identifier = new byte[use.remaining()];
      use.get(identifier);
      covers |= SERVER_USES.contains(HexFormat.of().formatHex(identifier));
    }
    return covers;
  }

  /** Takes one element of DER, and gives its contents. */
  private static ByteBuffer element(ByteBuffer der) {
    der.get();
    byte first = der.get();
    int length = Math.max(first, 0);
    for (int more = first < 0 ? first & 0x7f : 0; more > 0; more--) {
      length = (length << 8) | Byte.toUnsignedInt(der.get());
    }
    ByteBuffer contents = der.slice(der.position(), length);
    der.position(der.position() + length);
    return contents;
  }
}
