import { sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

// Without the check, drizzle-kit would use ALTER COLUMN, and not rebuild the table itself.
export const p = sqliteTable("p", { id: integer().primaryKey(), name: text().notNull() }, () => [check("named", sql`name <> ''`)]);

export const c = sqliteTable("c", {
  id: integer().primaryKey(),
  parent: integer().notNull().references(() => p.id, { onDelete: "cascade" }),
});
