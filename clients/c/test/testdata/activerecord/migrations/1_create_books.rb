class CreateBooks < ActiveRecord::Migration[6.1]
  def up
    create_table(:accounts) do |t|
      t.string :name
      t.integer :balance
    end
    create_table(:entries) do |t|
      t.integer :transfer
      t.references :account, foreign_key: { on_delete: :cascade }
      t.integer :cents
    end
    %w[Cash Bank].each { |name| Account.create!(name: name, balance: 0).entries.create!(transfer: 0, cents: 0) }
  end
end
