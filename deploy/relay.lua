-- Passes on the gateway's replies, and lets the next rule run only once the gateway's connection has ended.
core.register_action("relay", {"tcp-res"}, function(txn)
    txn.res:forward(txn.res:input())
    if txn.res:may_recv() or txn.res:is_full() then
        return act.YIELD
    end
end)
