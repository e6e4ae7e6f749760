# Each of two processes has one tenant's write turn, and a thread that wants the other's. tenants.rb comes from the manual.

require_relative "tenants"
require "socket"

class Note < ActiveRecord::Base; end

WRITES = {
  alone: -> { Note.connection.execute("INSERT INTO notes(memo) VALUES ('never')") },
  first: -> { Note.create!(memo: "never") },
  after_a_read: -> { Note.transaction { Note.create!(memo: "never after #{Note.count}") } }
}.freeze

def cross(own, other, peer)
  meet = -> { peer.puts || peer.gets }
  [own, other].each { |tenant| with_tenant(tenant) { Note.first } }
  meet.call
  with_tenant(own) do
    Note.transaction do
      Note.create!(memo: "held")
      meet.call
      WRITES.each do |name, write|
        Thread.new do
          with_tenant(other, &write)
          abort("#{name} has written")
        rescue ActiveRecord::StatementInvalid => e
          raise unless e.message.include?("OVERLOADED")
        end.join
        Note.count
      end
      meet.call
    end
  end
end

left, right = UNIXSocket.pair
child = fork do
  left.close
  cross("beta", "acme", right)
end
right.close
cross("acme", "beta", left)
exit(Process.wait2(child).last.success?)
