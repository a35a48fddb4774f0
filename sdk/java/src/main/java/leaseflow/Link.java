package leaseflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.cert.Certificate;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * One socket in HTTP/1.1, which carries one request at a time. Its calls block until it is closed.
 *
 * <p>The JDK's client can neither upgrade, nor dial one of a name's addresses.
 */
final class Link {
  private static final int HEAD_BYTES_MAX = 64 << 10;

  /** Among the kinds of name that a certificate has. */
  private static final Integer DNS_NAME = 2;

  /** A worker's URL, and the address to dial for it. */
  record Target(URI url, InetAddress ip, SSLContext tls) {}

  /** The names of its headers are in lower case. */
  record Head(String version, int status, Map<String, String> headers) {
    String get(String name) {
      return headers.getOrDefault(name, "").toLowerCase(Locale.ROOT);
    }

    /** The id of the worker's cluster. It is empty if that does not say. */
    String cluster() {
      return headers.getOrDefault("leaseflow-cluster", "");
    }
  }

  /** Beneath any TLS, whose own closing could block. */
  private final Socket socket = new Socket(java.net.Proxy.NO_PROXY);

  private final Target target;
  DataInputStream in;
  OutputStream out;
  long idleSinceMs;

  /** Whether the last answer has been read to its end, and another may follow. */
  boolean isReusable;

  Link(Target target) {
    this.target = target;
  }

  /** Whatever goes wrong, nothing has been sent. */
  void connect(int bufferBytes) throws ConnectException {
    URI url = target.url();
    boolean isSecure = url.getScheme().equals("https");
    Authority at = Authority.of(url);
    int port = at.port() >= 0 ? at.port() : isSecure ? 443 : 80;
    try {
      socket.connect(new InetSocketAddress(target.ip(), port));
      socket.setTcpNoDelay(true);
      Socket stream = isSecure ? secured(at.host(), port) : socket;
      in = new DataInputStream(new BufferedInputStream(stream.getInputStream(), bufferBytes));
      out = stream.getOutputStream();
    } catch (IOException e) {
      String reason = Objects.requireNonNullElse(e.getMessage(), "cannot connect");
      throw (ConnectException) new ConnectException(reason).initCause(e);
    }
  }

  private Socket secured(String host, int port) throws IOException {
    var secured =
        (SSLSocket) target.tls().getSocketFactory().createSocket(socket, host, port, true);
    if (host.contains("_")) {
      // The JDK checks the chain, but would refuse such a name whatever the certificate has.
      secured.startHandshake();
      checkIsNamed(secured.getSession().getPeerCertificates()[0], host);
      return secured;
    }
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    // The JDK gives only a name that has a dot, and a proxy chooses its certificate by the name.
    if (!host.contains(".") && !host.startsWith("[")) {
      parameters.setServerNames(List.of(new SNIHostName(host)));
    }
    secured.setSSLParameters(parameters);
    secured.startHandshake();
    return secured;
  }

  private static void checkIsNamed(Certificate shown, String host) throws IOException {
    String wanted = host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
    try {
      var names = ((X509Certificate) shown).getSubjectAlternativeNames();
      if (names == null
          || names.stream()
              .noneMatch(
                  it ->
                      it.get(0).equals(DNS_NAME) && wanted.equalsIgnoreCase((String) it.get(1)))) {
        throw new IOException("its certificate does not name " + host);
      }
    } catch (CertificateParsingException e) {
      throw new IOException("its certificate cannot be read", e);
    }
  }

  /** Whether the other end has left it open, and said nothing. It takes a millisecond. */
  boolean isQuiet() {
    try {
      socket.setSoTimeout(1);
      try {
        in.read();
      } catch (SocketTimeoutException e) {
        socket.setSoTimeout(0);
        return true;
      }
    } catch (IOException e) {
      close();
    }
    return false;
  }

  /** Sends a request, and reads the head of its answer. The body may be null. */
  Head ask(String method, String path, Map<String, String> headers, byte[] body)
      throws IOException {
    isReusable = false;
    StringBuilder head = new StringBuilder(method + " " + target.url().getRawPath() + path);
    head.append(" HTTP/1.1\r\nHost: ").append(target.url().getRawAuthority()).append("\r\n");
    for (var header : headers.entrySet()) {
      if (header.getValue().chars().anyMatch(it -> it < ' ' || it > '~')) {
        throw new IllegalArgumentException(header.getKey() + " is not one line of ASCII");
      }
      head.append(header.getKey()).append(": ").append(header.getValue()).append("\r\n");
    }
    byte[] rest = body == null ? new byte[0] : body;
    if (!method.equals("GET")) {
      head.append("Content-Length: ").append(rest.length).append("\r\n");
    }
    byte[] start = head.append("\r\n").toString().getBytes(ISO_8859_1);
    byte[] whole = Arrays.copyOf(start, start.length + rest.length);
    System.arraycopy(rest, 0, whole, start.length, rest.length);
    out.write(whole);
    Head answer = readHead();
    while (answer.status() < 200 && answer.status() != 101) {
      answer = readHead();
    }
    return answer;
  }

  private Head readHead() throws IOException {
    String first = readLine();
    if (!first.matches("HTTP/1\\.[01] [1-9][0-9]{2}( .*)?")) {
      throw new IOException("it does not speak HTTP");
    }
    return new Head(first.substring(0, 8), Integer.parseInt(first, 9, 12, 10), readHeaders());
  }

  private Map<String, String> readHeaders() throws IOException {
    Map<String, String> headers = new HashMap<>();
    int bytes = 0;
    String name = null;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      int colon = line.indexOf(':');
      boolean isFolded = name != null && Character.isWhitespace(line.charAt(0));
      bytes += line.length();
      if ((colon < 0 && !isFolded) || bytes > HEAD_BYTES_MAX) {
        throw new IOException("it does not speak HTTP");
      } else if (isFolded) {
        headers.put(name, (headers.get(name) + " " + line.strip()).strip());
      } else {
        name = line.substring(0, colon).toLowerCase(Locale.ROOT);
        String value = line.substring(colon + 1).strip();
        headers.merge(name, value, (one, other) -> one.equals(other) ? one : one + ", " + other);
      }
    }
    return headers;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("it closed the connection");
      } else if (line.length() > HEAD_BYTES_MAX) {
        throw new IOException("it does not speak HTTP");
      }
      line.append((char) next);
    }
    return line.toString().stripTrailing();
  }

  /** What follows that head. One that is cut short throws, unless only the close marks its end. */
  InputStream body(Head head) throws IOException {
    boolean mayStay =
        head.version().equals("HTTP/1.1") && !head.get("connection").contains("close");
    if (head.status() == 101 || head.status() == 204 || head.status() == 304) {
      return InputStream.nullInputStream();
    } else if (head.get("transfer-encoding").endsWith("chunked")) {
      return new Body(0, true, mayStay);
    }
    String length = head.get("content-length");
    return length.isEmpty() ? in : new Body(number(length, 10), false, mayStay);
  }

  private static long number(String digits, int radix) throws IOException {
    if (digits.isEmpty()
        || digits.length() > 15
        || digits.chars().anyMatch(it -> Character.digit(it, radix) < 0)) {
      throw new IOException("it does not speak HTTP");
    }
    return Long.parseLong(digits, radix);
  }

  void close() {
    try {
      socket.close();
    } catch (IOException e) {
      // It is not used again either way.
    }
  }

  private final class Body extends InputStream {
    private final boolean mayStay;
    private long leftBytes;
    private boolean hasMoreChunks;
    private boolean isInChunk;

    Body(long bytes, boolean isChunked, boolean mayStay) {
      this.leftBytes = bytes;
      this.hasMoreChunks = isChunked;
      this.mayStay = mayStay;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (leftBytes == 0 && hasMoreChunks) {
        beginChunk();
      }
      if (leftBytes == 0) {
        isReusable = mayStay;
        return -1;
      }
      int count = in.read(into, offset, (int) Math.min(length, leftBytes));
      if (count < 0) {
        throw new EOFException("it closed the connection");
      }
      leftBytes -= count;
      return count;
    }

    private void beginChunk() throws IOException {
      if (isInChunk && !readLine().isEmpty()) {
        throw new IOException("it does not speak HTTP");
      }
      leftBytes = number(readLine().split(";", 2)[0].strip(), 16);
      isInChunk = true;
      if (leftBytes == 0) {
        hasMoreChunks = false;
        readHeaders();
      }
    }
  }
}
