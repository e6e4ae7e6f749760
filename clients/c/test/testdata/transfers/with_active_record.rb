# transfers_test.go says what this does. tenants.rb comes from the manual.

require_relative "tenants"

class Account < ActiveRecord::Base; end
class Entry < ActiveRecord::Base; end
class Abandoned < StandardError; end

$stdout.sync = true
$stdin.each_line do |line|
  number, style = line.split
  with_tenant("acme") do
    Account.connection.clear_cache! # so that the query is prepared again, and then kept
    db = Entry.connection
    abort("keys are off") if style == "abandoned" && db.select_value("PRAGMA foreign_keys") != 1
    transfer = proc do
      2.times { Account.find(1).id == 1 or abort("an empty record") } unless style == "unread"
      { 1 => -number.to_i, 2 => number.to_i }.each do |account, cents|
        with_tenant("acme") do
          Entry.transaction(requires_new: %w[nested unread].include?(style)) { Entry.create!(transfer: number, account_id: account, cents: cents) }
        end
      rescue ActiveRecord::StatementInvalid
        raise unless %w[nested unread careless].include?(style)
      end
      raise Abandoned, "abandoned" if style == "abandoned"
    end
    style == "unkeyed" ? db.disable_referential_integrity { Entry.transaction(&transfer) } : Entry.transaction(&transfer)
  end
  puts "ok"
rescue ActiveRecord::StatementInvalid, Abandoned => e
  puts e.message.tr("\n", " ")
end
