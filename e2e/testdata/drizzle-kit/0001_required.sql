DROP INDEX "users_email_unique";--> statement-breakpoint
DROP INDEX "by_name";--> statement-breakpoint
ALTER TABLE `users` ALTER COLUMN "name" TO "name" text NOT NULL DEFAULT 'x';--> statement-breakpoint
CREATE UNIQUE INDEX `users_email_unique` ON `users` (`email`);--> statement-breakpoint
CREATE INDEX `by_name` ON `users` (`name`);