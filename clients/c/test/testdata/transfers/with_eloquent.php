<?php

// transfers_test.go says what this does. tenants.php comes from the manual.

require 'Illuminate/Database/autoload.php';
require 'tenants.php';

$capsule = new Illuminate\Database\Capsule\Manager;
$capsule->addConnection(['driver' => 'sqlite'], 'tenant');
$db = $capsule->getDatabaseManager();
useTenant($db, 'acme');

// This is the rebuild of the manual, as the migrator runs it.
class Unkeyed extends Illuminate\Database\Migrations\Migration
{
    public function up()
    {
        global $db, $transfer;
        $db->getSchemaBuilder()->disableForeignKeyConstraints();
        try {
            $db->transaction($transfer);
        } finally {
            $db->getSchemaBuilder()->enableForeignKeyConstraints();
        }
    }
}
$log = new Illuminate\Database\Migrations\DatabaseMigrationRepository($db, 'migrations');
$migrator = new Illuminate\Database\Migrations\Migrator($log, $db, new Illuminate\Filesystem\Filesystem);

while ([$number, $style] = fscanf(STDIN, '%d %s')) {
    try {
        $transfer = function () use ($db, $number, $style) {
            if ($style == 'abandoned' && !$db->selectOne('PRAGMA foreign_keys')->foreign_keys) {
                throw new DomainException('keys are off');
            }
            $style == 'unread' ? $style = 'nested' : $db->table('accounts')->find(1);
            foreach ([1 => -$number, 2 => $number] as $account => $cents) {
                $book = fn () => $db->table('entries')->insert(['transfer' => $number, 'account_id' => $account, 'cents' => $cents]);
                try {
                    $style == 'nested' ? $db->transaction($book) : $book();
                } catch (PDOException $e) {
                    if ($style != 'nested' && $style != 'careless') {
                        throw $e;
                    }
                }
            }
            if ($style == 'abandoned') {
                throw new DomainException('abandoned');
            }
        };
        $style == 'unkeyed' ? (fn () => $this->runMigration(new Unkeyed, 'up'))->call($migrator) : $db->transaction($transfer, 3);
        echo "ok\n";
    } catch (PDOException | DomainException $e) {
        echo strtr($e->getMessage(), "\n", ' '), "\n";
        if (str_contains($e->getMessage(), 'foreign_keys = OFF') && str_contains($e->getMessage(), 'OUTCOME_UNKNOWN')) {
            useTenant($db, 'acme'); // that has ended the connection
        }
    }
}
