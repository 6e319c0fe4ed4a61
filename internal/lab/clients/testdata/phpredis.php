<?php
[, $host, $port, $p] = $argv;
ob_start(); // a session cannot start once there is output
$r = new Redis();
$r->connect($host, (int)$port);

$r->setex("{$p}session", 100, "open");
echo "setex ", $r->get("{$p}session"), "\n";
echo "multi ", implode(" ", $r->multi()->incr("{$p}n")->incr("{$p}n")->exec()), "\n";

$pay = $r->script("load", file_get_contents("pay.lua"));
echo "paid ", $r->evalSha($pay, ["{$p}order", "{$p}t1", "{$p}ann", "{$p}shop", 70], 4), "\n";
try {
    $r->rawCommand("TRANSFER", "{$p}t2", "{$p}ann", "{$p}shop", 70);
} catch (RedisException $refusal) {
    echo "refused ", $refusal->getMessage(), "\n";
}

// Its lock helper is that of PHP's sessions.
ini_set("session.save_handler", "redis");
ini_set("session.save_path", "tcp://$host:$port?prefix=$p");
ini_set("redis.session.locking_enabled", "1");
foreach ([1, 2] as $visit) {
    session_id("user");
    session_start();
    $held = $r->exists("{$p}user_LOCK");
    $visits = $_SESSION["visits"] = ($_SESSION["visits"] ?? 0) + 1;
    session_write_close();
    if (!$held || $r->exists("{$p}user_LOCK") || $visits != $visit) {
        throw new Exception("the session was not locked, kept and unlocked");
    }
}
echo "locked twice\n";
