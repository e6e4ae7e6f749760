# Checks the manual's with_tenant, which is in tenants.rb. The tenants acme and default have the table notes.

require_relative "tenants"

class Note < ActiveRecord::Base; end

def check(what) = yield || abort("not true: #{what}")

def error_of
  yield
  nil
rescue ActiveRecord::ActiveRecordError => e
  e.message
end

ActiveRecord::Base.establish_connection(adapter: "sqlite3", database: "main.db")
Note.connection.create_table(:notes) { |t| t.text :memo }
with_tenant("default") { Note.create!(memo: "the tenant's") }
check("the main database is its own") { Note.count.zero? }

with_tenant("acme") do
  db = Note.connection
  db.execute("ALTER TABLE notes RENAME TO later")
  check("a missing table is an error") { error_of { Note.find_by(id: 1) } }
  db.execute("ALTER TABLE later RENAME TO notes")
  Note.create!(memo: "first")
  check("a query that once failed has its columns") { Note.find_by(id: 1).memo == "first" }

  Note.transaction do
    Note.create!(memo: "second")
    with_tenant("acme") { Note.count }
    Thread.new do
      check("another thread has another connection") { with_tenant("acme") { Note.count } == 1 }
      check("its write doesn't wait") { error_of { with_tenant("acme") { Note.create!(memo: "never") } } =~ /locked/ }
    end.join
    Note.create!(memo: "third")
  end
end

Process.wait(fork { with_tenant("acme") { Note.create!(memo: "fourth") } })
check("a child can use it") { $?.success? }
