import java.sql.*;
import java.util.Scanner;

/** Migrates, or makes a transfer for each line, as books_test.go describes. Tenants comes from the manual. */
class App {
    public static void main(String[] args) throws SQLException {
        if (args.length > 0) {
            try (Connection db = Tenants.open("acme")) {
                migrate(db);
                describe(db);
            }
            return;
        }
        for (Scanner lines = new Scanner(System.in); lines.hasNextLong(); ) {
            long transfer = lines.nextLong();
            try (Connection db = Tenants.open("acme")) {
                db.setAutoCommit(false);
                book(db, transfer, 1, -transfer);
                book(db, transfer, 2, transfer);
                db.commit();
                System.out.println("ok");
            } catch (SQLException e) {
                System.out.println(e.getMessage());
            }
        }
    }

    static void book(Connection db, long transfer, int account, long cents) throws SQLException {
        try (PreparedStatement entry = db.prepareStatement("INSERT INTO entries(transfer, account_id, cents) VALUES (?, ?, ?)");
                PreparedStatement balance = db.prepareStatement("UPDATE accounts SET balance = balance + ? WHERE id = ?")) {
            entry.setLong(1, transfer);
            entry.setInt(2, account);
            entry.setLong(3, cents);
            balance.setLong(1, cents);
            balance.setInt(2, account);
            if (entry.executeUpdate() != 1 || balance.executeUpdate() != 1) throw new IllegalStateException("no row changed");
        }
    }

    static void migrate(Connection db) throws SQLException {
        try (Statement s = db.createStatement()) {
            s.executeUpdate("""
                CREATE TABLE accounts(id INTEGER PRIMARY KEY, name TEXT, balance INTEGER);
                CREATE TABLE entries(id INTEGER PRIMARY KEY, transfer INTEGER, account_id INTEGER REFERENCES accounts(id) ON DELETE CASCADE, cents INTEGER);
                INSERT INTO accounts VALUES (1, 'Cash', 0), (2, 'Bank', 0);
                INSERT INTO entries VALUES (1, 0, 1, 0), (2, 0, 2, 0)""");
            s.execute("PRAGMA foreign_keys=OFF");
            db.setAutoCommit(false);
            s.executeUpdate("""
                CREATE TABLE next(id INTEGER PRIMARY KEY, name TEXT NOT NULL, balance INTEGER);
                INSERT INTO next SELECT * FROM accounts;
                DROP TABLE accounts;
                ALTER TABLE next RENAME TO accounts""");
            db.setAutoCommit(true);
        }
    }

    static void describe(Connection db) throws SQLException {
        DatabaseMetaData about = db.getMetaData();
        for (ResultSet tables = about.getTables(null, null, "acc%", null); tables.next(); ) {
            System.out.print(tables.getString("TABLE_NAME") + ":");
        }
        for (ResultSet columns = about.getColumns(null, null, "accounts", "%"); columns.next(); ) {
            System.out.print(" " + columns.getString("COLUMN_NAME"));
        }
        for (ResultSet keys = about.getImportedKeys(null, null, "entries"); keys.next(); ) {
            System.out.println("\nentries refers to " + keys.getString("PKTABLE_NAME"));
        }
        try (Statement s = db.createStatement()) {
            s.executeUpdate("INSERT INTO accounts(name) VALUES ('Spare')");
            for (ResultSet keys = s.getGeneratedKeys(); keys.next(); ) System.out.println("new key " + keys.getLong(1));
        }
    }
}
