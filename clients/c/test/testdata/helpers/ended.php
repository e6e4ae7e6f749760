<?php

// The answer to the first INSERT is lost, which ends the connection. tenants.php comes from the manual.

require 'Illuminate/Database/autoload.php';
require 'tenants.php';

$capsule = new Illuminate\Database\Capsule\Manager;
$capsule->addConnection(['driver' => 'sqlite'], 'tenant');
$db = $capsule->getDatabaseManager();
useTenant($db, 'acme');
$db->select('SELECT 0');
try {
    $db->transaction(function ($db) {
        $db->getPdo()->exec('COMMIT'); // so that the next is in doubt while Eloquent counts a transaction
        try {
            $db->insert('INSERT INTO notes VALUES (1)');
        } catch (PDOException $e) {
            echo $e->getMessage(), "\n";
        }
        $db->insert('INSERT INTO notes VALUES (2)');
    });
} catch (PDOException $e) {
    echo $e->getMessage(), "\n";
}
useTenant($db, 'acme');
$db->transaction(fn ($db) => $db->insert('INSERT INTO notes VALUES (3)'));
echo "ok\n";
