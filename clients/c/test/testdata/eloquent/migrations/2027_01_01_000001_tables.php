<?php

return new class extends Illuminate\Database\Migrations\Migration {
    public function up()
    {
        Schema::create('accounts', function ($table) {
            $table->id();
            $table->string('name')->nullable();
            $table->integer('balance');
        });
        Schema::create('entries', function ($table) {
            $table->id();
            $table->integer('transfer');
            $table->foreignId('account_id')->constrained()->cascadeOnDelete();
            $table->integer('cents');
        });
        foreach (['Cash', 'Bank'] as $name) {
            $id = DB::table('accounts')->insertGetId(['name' => $name, 'balance' => 0]);
            DB::table('entries')->insert(['transfer' => 0, 'account_id' => $id, 'cents' => 0]);
        }
    }
};
