<?php

// transfers_test.go says what this does. tenants.php comes from the manual.

require 'Illuminate/Database/autoload.php';
require 'tenants.php';

$capsule = new Illuminate\Database\Capsule\Manager;
$capsule->addConnection(['driver' => 'sqlite'], 'tenant');
$db = $capsule->getDatabaseManager();
useTenant($db, 'acme');

while ([$number, $style] = fscanf(STDIN, '%d %s')) {
    try {
        $db->transaction(function () use ($db, $number, $style) {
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
        }, 3);
        echo "ok\n";
    } catch (PDOException | DomainException $e) {
        echo strtr($e->getMessage(), "\n", ' '), "\n";
    }
}
