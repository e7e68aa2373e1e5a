import io.github.ledgerlog.Client;
import io.github.ledgerlog.v1.Receipt;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Opens two accounts with the Java client, and sends one transfer between them twice. The money moves once.
 * Start {@code ledgerlog dev}, and then run examples/java/run.
 */
public class Pay {
  public static void main(String[] args) throws IOException {
    String addresses = System.getenv().getOrDefault("LEDGERLOG_ADDRESS", "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402");
    try (Client ledger = Client.connect(addresses, Path.of(System.getenv().getOrDefault("LEDGERLOG_CERTS", ".ledgerlog-dev/certs")))) {
      String bank = Client.newId();
      String alice = Client.newId();
      ledger.openAccount(bank, "EUR", Client.UNLIMITED);
      ledger.openAccount(alice, "EUR", 0);

      String wages = Client.newId(); // the idempotency key: store it before the first attempt, so that a retry can reuse it
      for (int i = 0; i < 2; i++) {
        Receipt receipt = ledger.transfer(wages, bank, alice, 2500); // or throws Declined, Refused or OutcomeUnknown
        System.out.println("paid at position " + receipt.getPosition() + "; duplicate: " + receipt.getDuplicate());
      }
      System.out.println("alice has " + ledger.account(alice).orElseThrow().getBalance());
    }
  }
}
