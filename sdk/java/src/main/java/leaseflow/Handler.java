package leaseflow;

/** What a loop does with each item. Whatever it throws ends the loop, and is thrown from it. */
@FunctionalInterface
public interface Handler<T, E extends Exception> {
  /** Deals with one item. */
  void handle(T item) throws E;
}
