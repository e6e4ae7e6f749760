# Migrates, or makes a transfer for each line, as books_test.go describes. tenants.rb comes from the manual.

require_relative "tenants"

class Entry < ActiveRecord::Base; end

class Account < ActiveRecord::Base
  has_many :entries
end

if ARGV.any?
  with_tenant("acme") do
    ActiveRecord::Migration.verbose = false
    db = ActiveRecord::Base.connection
    migrations = ActiveRecord::MigrationContext.new("migrations", db.schema_migration)
    migrations.migrate(1)
    begin
      db.transaction { db.change_column_null :accounts, :name, false }
    rescue ActiveRecord::StatementInvalid => e
      puts "with keys on: #{e.message}"
    end
    migrations.migrate
    ActiveRecord::SchemaDumper.dump(db)
  end
  exit
end

$stdout.sync = true
$stdin.each_line do |line|
  transfer = Integer(line)
  with_tenant("acme") do
    Account.transaction do
      { 1 => -transfer, 2 => transfer }.each do |id, cents|
        account = Account.find(id)
        account.update!(balance: account.balance + cents)
        account.entries.create!(transfer: transfer, cents: cents)
      end
    end
  end
  puts "ok"
rescue ActiveRecord::StatementInvalid => e
  puts e.message
end
