import java.sql.*;
import java.util.Scanner;
import org.sqlite.SQLiteConfig.TransactionMode;
import org.sqlite.SQLiteConnection;

/** transfers_test.go says what this does. Tenants comes from the manual. The argument is the driver's transaction_mode. */
class Transfers {
    public static void main(String[] args) throws SQLException {
        Connection db = Tenants.open("acme");
        ((SQLiteConnection) db).getConnectionConfig().setTransactionMode(TransactionMode.valueOf(args[0]));
        db.setAutoCommit(false);
        for (Scanner lines = new Scanner(System.in); lines.hasNextLong(); ) {
            try {
                System.out.println(transfer(db, lines.nextLong(), lines.next()));
            } catch (SQLException e) {
                System.err.println(e); // in case the rollback fails
                db.rollback();
                System.out.println(e.getMessage());
            }
        }
    }

    static String transfer(Connection db, long number, String style) throws SQLException {
        if (style.equals("unread")) {
            style = "nested";
        } else {
            try (PreparedStatement read = db.prepareStatement("SELECT * FROM accounts WHERE id = ?")) {
                read.setInt(1, 1);
                read.executeQuery().close();
            }
        }
        for (int account = 1; account <= 2; account++) {
            try {
                book(db, style.equals("nested") ? db.setSavepoint() : null, number, account);
            } catch (SQLException e) {
                if (!style.equals("nested") && !style.equals("careless")) throw e;
            }
        }
        if (style.equals("abandoned")) {
            db.rollback();
            return style;
        }
        db.commit();
        return "ok";
    }

    static void book(Connection db, Savepoint savepoint, long number, int account) throws SQLException {
        try (PreparedStatement entry = db.prepareStatement("INSERT INTO entries(transfer, account_id, cents) VALUES (?, ?, ?)")) {
            entry.setLong(1, number);
            entry.setInt(2, account);
            entry.setLong(3, account == 1 ? -number : number);
            if (entry.executeUpdate() != 1) throw new IllegalStateException("a wrong count");
        } catch (SQLException e) {
            if (savepoint != null) db.rollback(savepoint);
            throw e;
        }
        if (savepoint != null) db.releaseSavepoint(savepoint);
    }
}
