import io.github.ledgerlog.Client;
import io.grpc.Context;
import java.nio.file.Path;

/** Reads in a cancelled context, as a gRPC handler whose caller has gone does. Its arguments are the addresses and the directory of certificates. */
public class CancelledRead {
  public static void main(String[] args) throws Exception {
    Client ledger = Client.connect(args[0], Path.of(args[1]));
    ledger.account("alice");
    var context = Context.current().withCancellation();
    context.cancel(null);
    long began = System.nanoTime();
    context.run(() -> {
      try {
        ledger.account("alice");
      } catch (RuntimeException error) {
        System.out.println(error);
      }
    });
    long seconds = (System.nanoTime() - began) / 1_000_000_000;
    System.out.println("the read took " + seconds + " s of its timeout of 10 s");
    System.exit(seconds < 9 ? 0 : 1);
  }
}
